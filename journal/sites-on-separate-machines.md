# Sites on separate machines

**The question.** With real delay, does the head office keep its pace at 80,000 transactions a second of `drift`, from 6,000 workstations of which half are 80 or 240 ms away?
And can one site node and one connection feed 300 of them? One machine holds a tenth of those workstations. The smallest cluster is twelve servers and twenty machines for them, all of 8 cores.

**The first try measured nothing.** Sites of 300 filled their caches through their site nodes in 189 s at 80 ms, against 56 to 64 s at the head office. Those at 240 ms had not finished after nine minutes, when two of the machines were lost.
The site nodes were nearly idle. The benchmark filled 16 caches at a time, in about a hundred calls each, so the time followed the round trip. It now fills more at once behind a long link. The trial is still to be made.

    keelson bench load $cluster --workload drift --workstations 6000 --slice $I/10    # before the delay is set
    keelson bench join $cluster --workload drift --workstations 6000 --slice $I/20 --name sites \
      --far-slices 10 --far-round-trip-ms 240 --site-node --cache-mb 52 --rates 40000,40000,80000

The far machines have the last slices, the administrator's credentials and the authority's folder. All machines allow TCP buffers of 64 MB.
