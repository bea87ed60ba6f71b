# Sites on separate machines

**The question.** With real delay, does the head office keep its pace at 80,000 transactions a second of `drift`, from 6,000 workstations of which half are 80 or 240 ms away?
And can one site node and one connection feed 300 of them? One machine holds a tenth of those workstations. The smallest cluster is twelve servers and twenty machines for them, all of 8 cores.

**The first try measured nothing.** Sites of 300 filled their caches through their site nodes in 189 s at 80 ms, against 56 to 64 s at the head office. Those at 240 ms had not finished after nine minutes, when two of the machines were lost.
The site nodes were nearly idle. The benchmark filled 16 caches at a time, in about a hundred calls each, so the time followed the round trip. It now fills more at once behind a long link. That took 40 to 47 s at 80 ms.

    keelson bench load $cluster --workload drift --workstations 6000 --slice $I/10    # before the delay is set
    keelson bench join $cluster --workload drift --workstations 6000 --slice $I/20 --name sites \
      --far-slices 10 --far-round-trip-ms 240 --site-node --cache-mb 52 --rates 40000,40000,80000

The far machines have the last slices, the administrator's credentials and the authority's folder. All machines allow TCP buffers of 64 MB.

**The second try missed every goal but the right answers.** It ran `dde755e7` with TLS, five sites at 80 ms and five at 240, and slots of 20 s. Times are p50/p99 in ms. The audit of 5.2 million writes passed.

| offered | carried | failed, in doubt | head office's reads | its updates | plan's changes a second | distant reads | the long links' share | bare round trip |
|---|---|---|---|---|---|---|---|---|
| 40,000 | 35,751 | 1,085, 19 | 17/115 | 31/182 | 5.5 | 444/40,108 | 18% | 1.8/7.7 |
| 40,000 | 36,158 | 1,228, 27 | 11/48 | 21/103 | 6.8 | 950/40,632 | 12% | 1.8/7.8 |
| 80,000 | 48,013 | 3,749, 17 | 18/9,241 | 30/9,830 | 8.2 | 19,661/38,535 | 8% | 4.8/24 |

- The network was good, and the servers used 10 to 12 of 96 cores. A change of the plan took 0.8 to 6 s to be decided, and changes to reviewed assemblies waited 15 s.
  So distant workstations do hold up the head office's writers, probably by their reservations. On one machine, 25 of them had not.
- Distant clients gave up with "asks more of its link than that can carry", and one with "the site node is gone: it closed the connection". Neither was traced.
- The figures do not tell 80 ms from 240. Start again with 80 alone, and with `--plan-share 0`.

## The third try

**The question.** The workstations' machines [were overloaded](the-load-was-the-bottleneck.md), and slow updates escaped their rounds. With both put right, does the head office keep its pace, at 80 ms alone and then with 240?
80,000 a second need 40 machines for the workstations, so there are 20 sites of 150, and twelve servers as before.
