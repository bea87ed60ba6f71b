# Fewer cold lines for each request, and a page cache that stops growing

**This holds.** No format changes.

## The problem

[A node's profile is flat](../measurements/a-servers-cpu-by-thread.md). Its time seems to go to lines of code and data that have left the processor's cache since they were last used, at up to 300 ns each.
So what counts is how much a request touches, and not how many instructions it runs. Besides that, a fifth of `peak-b` went to filling the page cache of a fresh virtual machine.

## The decisions

| change | |
|---|---|
| Input goes past Netty's pipeline | `InputShortcut` takes a greeted socket's plain input events from epoll, and `Inlet` reads and decrypts into buffers that all of an agent's sockets share. Output already went that way. Netty still connects, shakes hands, waits for room and closes, and reads where there is no epoll or BoringSSL |
| Less upkeep | No stream is made for each read index or log entry, and fewer for each tick. A gateway lists its workstations once a second or when they change, and not ten times a second |
| The filter knows parts | [A gateway's filter](a-thin-feed.md) has a second word for the pages that are held in part. Most changes then need one of the three tables of holders |
| Tables leave the page cache | When the store retires a table that the history shares, it advises the kernel to drop its pages. The next tables get them |
| Smaller things in checkpoints | Their lists are sized once, and `Delta` gives up at half a value |

## Measured

Separate runs, and two followers of one run, differ by more than these gains. So [throwaway switches](fewer-cold-lines-switches.diff) added one change after another, second by second within one run.
Each figure is the change in the agents' threads, in µs a transaction, with its standard error. The first two runs had 23 rounds, on four cores of a shared machine. The third had 13, on 32 cores whose host starved them, and was in a backlog.

| | `peak-a` with TLS, 6,000 a second | `peak-b`, 4,200 | `peak-a`, 24,000 |
|---|---|---|---|
| Before | 162 | 214 | 94 |
| Input past the pipeline | -4.3 ± 1.5 | -1.2 ± 2.3 | -0.4 ± 1.8 |
| Less upkeep | -6.9 ± 1.8 | -0.7 ± 2.8 |  |
| The filter | **+3.7 ± 2.0** | -5.1 ± 2.8 | -1.5 ± 1.2, with the upkeep |
| All three | -7.5 ± 1.5 | -7.0 ± 2.2 | -1.9 |

That is 4.6% and 3.3% of the agents, and less of a whole node. **At the full rate no gain is shown:** 2% is within the noise, and larger batches share these costs anyway. The filter has little to do in `peak-a`, so its loss there is probably chance. In a profile of `peak-b`, finding holders fell from 2.9 to 1.1 µs a commit on each node.
A first run of `peak-a` switched in rounds of 4 s, which beat with the heartbeats' 2 s. It gave -11.9, -8.5, +8.1 and -12.4, each ± 3.7.

The store was measured by [a program](../measurements/StoreCosts.java.txt), with 500,000 objects and 40 checkpoints of 100,000 versions, in three pairs that each ran side by side:

| | before | now |
|---|---|---|
| The page cache at the end, MB | 2,229 | 730 |
| Checkpoints, ns a version | 839, 779, 820 | 797, 759, 785 |
| Merges, which now free the pages | 463, 438, 452 | **499, 474, 508** |

### Three minutes of `peak-b`

One run each on a fresh virtual machine of 32 cores, the new build first. Both had right answers and **missed the limits:** the host made the virtual CPUs wait for 977 s in the first and 440 in the second.

    ./keelson bench --workload peak-b --workstations 800 --rate 14000 --max-reads 1200 --server-heap-mb 6144 --warm-up-seconds 60 --seconds 120

| | before | now |
|---|---|---|
| The machine's page cache, every 20 s, GB | 22, 25, 27, 29, 31, 33 | 16, 14, 16, 18, 16, 16 |
| The store's time in the kernel in each 20 s, µs a commit | 66, 36, 35, 49, 29, 38 | **90**, 10, 8, 22, 22, 6 |
| Its mean | 42 | 26 |
| The agents | 178 | **216** |
| Transactions per server core-second | 3,493 | **3,168** |

The page cache stops growing with the first merges, and the store is cheaper from then on. The whole node was dearer. The host is the likely cause, since it starved that run twice as much, and more agents then had threads of their own.
**So no gain for a whole node is shown.** That needs three pairs on a calm host.

## What it costs

- The history's values are read from the disk once their table has been merged away. Under `peak-b` that is after one or two minutes. Its own files always were.
- On memory that has been touched before, dropping the pages gains no CPU. Their room goes to the store's present tables instead.
- A workstation's usage in `keelson sessions` may be a second old.
- Input has two ways in, as output has. Both end in the same `Frames`.

## What went wrong

- **A damaged TLS record first left the connection hanging.** BoringSSL reports it only after its alert has been taken, which Netty's handler did. A new test found that before the change landed.
- An independent model tester lowered `jdk.tls.keyLimits` to 64 KB, and connections dropped. They did before too: past its limit the JDK asks for new keys after each record that it reads, and BoringSSL refuses the 33rd request in a row. The log now names that cause. It is not cured.

## Not kept

| option | result |
|---|---|
| [Workstations delay their acknowledgements](fewer-cold-lines-delayed-acks.diff), so that more ride on the next request | Bare acknowledgements fell from 0.99 to 0.62 a transaction in `peak-a`. Three separate servers at 20,000 a second received 11% fewer packets, but their network threads took 1.33 to 1.39 cores against 1.27 to 1.41, in three and four alternating runs. On one starved machine the agents took 6.0 ± 2.8 µs less, which is worth repeating. TCP would find a loss later |
| A heap that replaces its top, for merging directories | 216, 237 and 246 ns a version, against 248, 230 and 269 |
