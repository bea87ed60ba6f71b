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

**The head office keeps its pace, and the plan its rate. The tails miss their goals.** It ran `2c2bc8ee` with TLS, caches of 70 MB and slots of 15 s. Both audits passed. Times are p50/p99 in ms.

| sites | offered | carried | head office's reads | its updates | plan, and changes a second | distant reads | distant updates | those that read the plan | links' share | bare round trip |
|---|---|---|---|---|---|---|---|---|---|---|
| all at 80 ms | 40,000 | all | 16/99 | 31/222 | 112/791, 52 | 95/198 | 108/477 | 414/1,004 | 6% | 2.9/16 |
| | 40,000 | all | 14/74 | 26/121 | 57/214, 47 | 93/187 | 102/379 | 403/868 | 6% | 1.9/14 |
| | 80,000 | 76,843 | 13/2,900 | 24/3,097 | 77/297, 49 | 93/9,961 | 112/9,241 | 524/9,699 | 7% | 2.8/39 |
| half at 240 | 40,000 | all | 16/89 | 29/195 | 330/2,376, 47 | 247/2,605 | 257/5,407 | 1,778/11,207 | 7% | 1.9/10 |
| | 40,000 | all | 18/195 | 31/270 | 86/1,475, 47 | 248/860 | 257/2,064 | 946/3,867 | 7% | 1.9/17 |
| | 80,000 | 78,378 | 16/81 | 30/165 | 181/2,294, 49 | 248/18,219 | 264/21,758 | 2,654/23,986 | 8% | 2.2/11 |

- In the last slot 22 calls gave up after 30 s. None gave up for its link any more.
- With 240 ms, a change of the plan took up to 0.8 to 2.2 s to be decided, so some rounds last three to nine round trips.
- At 240 ms the busiest tenth of the workstations must fall behind. Most of one workstation's successive updates conflict, so it commits about four a second, and it is offered 4.4 at 40,000 and 8.9 at 80,000.
- What held both offices in the third slot was not traced. Its bare round trip was the worst.
