# An independent test of faults

A model tester that wrote none of the code read the changes since 0.6.0 (`4de1b10a`) to exceptions, links, connections, read errors, retention and the client's platform. It then ran real processes on one machine, at `55340975`, `d760770f`, `42bb63f5` and `edea576e`, and tried the fixes at `5374c9e7` and `090b5122`.
Other work kept the cores far overloaded, so no time below is a measurement. Each case ran once unless it says otherwise. Read errors came from a library that makes `pread` fail, and faults of links from a relay. The programs are not in the repository.

No commit was lost and no answer was wrong. One node halted.

## Finds

| | find | cause | seen fixed |
|---|---|---|---|
| 1 | `status` said healthy while every node's reads had failed for 35 s, and a client got `UnavailableException` | Failing sectors are in no gauge | At `5374c9e7` |
| 2 | Full nodes refused an admin's `claims`, `baseline`, `log` and `get`. `status`, `sessions`, `backup`, `upgrade finish` and `credentials revoke` got in | Those commands open a workstation's session | At `5374c9e7` |
| 3 | A first `connect` with no free descriptor broke the client until the program restarted | A static `SecureRandom` came before the check | At `42bb63f5` |
| 4 | Without epoll, 24 callers that connect and reset used up a full node's 256 descriptors in two runs of two. In the one with writes, it halted. It passed with 1,024 files, and with epoll. 0.6.0 runs out too | Suspected: the JDK frees a closed channel's descriptor only at the next select | At `090b5122` |
| 5 | After an error of 59 s had passed, one of 2 or 3 s counted as damage, on two nodes of five. One had read the object well in between | A sector of that age is not read again, and a good read forgets nothing | At `090b5122`, on four nodes of four |
| 6 | A site node with 1,024 files took 969 connections, and `status` then called it unreachable. It recovered | Its limit is a fixed 4,096 | At `090b5122` |
| 7 | Overwriting twice the history's share with one-byte values took along 88 later commits, of 18 s | [Only deletions are weighed](../bugs/a-mass-deletion-took-later-history-with-it.md), as that entry says | No. It is now a known issue |
| 8 | At 50 kB/s between nodes, a commit of 1 MB did not end in 90 s, and blamed a missing majority. 0.6.0 fails too. At 100 kB/s it passed | Suspected: an upload that waits in socket buffers is given up and sent again | No |

## What held

| area | tried |
|---|---|
| Links | Pauses of 7 s, connections that lose one direction or are forgotten, bursts of resets, and 100 kB/s. Dead links were replaced, and slow or paused ones kept |
| Upgrade | From the real 0.6.0 one node at a time, one node back, and `upgrade finish`, under a writer that saw no error. A mixed cluster stayed degraded under those faults of links, where its 0.6.0 nodes met their own known bugs. With one old node, idle and forgotten links were fine |
| Members | Three nodes to five, partly under read errors, and two drained. No false alarm, and both baselines were whole |
| Read errors | 58 s on all nodes. A lasting bad sector in a page while the other nodes were killed in turn. A start into errors, and a stop while it waits. After 100 s on all nodes one had exited with 78, and all 577 commits still read back from the history |
| Mass deletion | Twice the share, also with a kill at once and with read errors. At most the next commit went with it |
| Large undo | A deletion of 150 MB came back whole, with one node killed after the first part and read errors on another |
| Bad input | About 100,000 requests with odd values or a flipped byte, to nodes and a site node. Empty, cut, garbled and missing credential files under a running node |
| Full nodes | 60 more workstations that keep trying, with a node's restart. 70,000 connections that vanish at any step |
| Client | Ten seconds without threads, files or heap (G1, Serial, ZGC) while its node was paused. Connecting and closing with 0 to 6 threads or descriptors left. No edit was refused beside garbage under ZGC, Shenandoah, Parallel or G1, also where soft references go early. Parallel then made 20 full collections, whose cause was not looked for |
| Torture | Seed 72201 without epoll, with nine kinds of fault: 25 faults, 48,197 transactions, no violation |

## The changed tests

No checker of the torture run or the simulation became more lenient up to `d760770f`.
The deleted case of `StoreDamageTest` asserted that a good read restarts a sector's minute. Its replacements failed reads for 54 s, and so missed find 5.
Two tests that were expected to fail, in `WriteThrottleTest` and `LostCapacityTest`, now assert the unfixed behaviour as a stated limit. The second narrows the promise about a disk that another program fills.

## Wrong guesses

- That the new rule, by which any stray exception ends the process, would let a bad request or a spoilt certificate end a node. None did.
- Three attempts at find 5 met no error at all, since a node reads what is in the page cache through a mapping. The files must be evicted first. The torture run's `read-errors` does not reach such reads either.

## Not tried

Power cuts, failed writes, reads that hang, a full disk, the new sizes of shards in a drain that lacks room, a chroot, real partitions and packet loss, more than five nodes, a site node's read errors, and Python.
