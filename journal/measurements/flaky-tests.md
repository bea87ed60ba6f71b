# Tests that failed by chance

One test failed in CI and passed everywhere else, and two others had been given several tries. Rerunning the suite finds a failure of one in fifty too slowly,
so we read every test that uses threads, sockets or a clock, and made the machine worse on purpose.

| method | found |
|---|---|
| The whole suite again and again, on eight cores shared with builds | A lone node that closed its sessions, a lost base for deltas, a commit that crossed a revocation |
| Five or six test JVMs on one or two cores | Read-ahead tests that depended on the real round trip: 2 of 6 runs failed |
| A preloaded library that delays one fsync in ten by up to 1 s | A bulk commit that was refused while its disk kept taking it |
| Stopping a test's processes at random for up to 1.2 s | The status page's test, and one 60 MB commit that was refused for 30 s |
| Reading | Ports that were probed and bound later. We never saw a clash |

## Faults of the product

- **Bulk staging had a fixed deadline,** 2 s and a second for each 10 MB. A slower disk got a refusal that blamed the replicas, and then the same 48 MB again. It now goes on while pieces become durable, up to the life of staged writes.
- **A cluster's only node closed its sessions** when a read index took a second, so that they would try another node. They came back and sent their large calls again.
- **A bulk commit whose session ended while it was being resolved** left its staged writes in the way of its own retry until they expired. In the simulation that retry took 20.7 s, and now 2.2 s. It is our best explanation of the refused 60 MB, which 24 more runs did not repeat.
- **A large object that turned hot was sent whole once,** since its new value came with the feed and the one before was not kept.

## Faults of the tests

- The test that failed in CI let a reader race four clients that never read. When the reader won, it waited for nobody, and nobody had been dropped yet. We first
  suspected a late log line. Counters showed no drop at all in the failing runs.
- The scripted client tests ran on the real clock. They now have one on which computing takes no time. They had passed 1,400 times under random pauses, so we nearly left them alone. Starving them was what showed it.
- Allocation is counted in a JVM that only interprets, since asking for a compilation allocates on the asking thread.
- A full disk gains room when its log shrinks. Our first fix was a file sized from the data, which forgot the log and the reserve, 13 MB, and failed 2 runs in 6. The file is now far too large, and is removed before the room matters.

## Are the replacements as strict?

A second model, which had written none of them, read every test that changed after `e6df964d`. It then broke the product on purpose wherever the table names a fault.

| test | fault put in | verdict |
|---|---|---|
| `FlowControlTest` | Clients that do not read are never dropped | Caught |
| `MakingRoomTest` | Almost nothing is freed, by leaving out the test's deletions | Caught: removing the ballast alone makes no room |
| `AllocationTest` | A cached read copies its value | Caught |
| `RestoreTest`, `RecoveryTest` | A client follows any database, and a node serves during a restore | Caught by all five changed cases |
| `OlderToolTest`, `OlderToolPropertyTest` | Elements are paired by equality | Caught. The property test skips no seed now |
| `MovingTest` | A referral is followed with a call in flight | Caught |
| `HistoryTest`, `ObjectStoreTest` | A pin gives way on a full disk, and data that does not fit counts as clearable | Caught |
| Revocation and expiry, `ClientConnectionsTest` | None | As strict. The write that may be in doubt is shown to have had no effect |
| `PatienceTest` | A cluster's only node is not left when it falls silent | **Missed.** It had come to stop counting when another gateway would be preferred. Mended |
| `StatusPageTest` | The page repeats an old report | **Loosened,** since it polled until the page was right. The first report must now show the dead nodes |
| The simulation's `SyncCheck` | A gateway reuses too old a read index | Caught in 8 of 100 seeds |
| | A client allows that | **Missed** in 150 seeds, since the check believes the client. Two scripted tests now pin what the client may allow |
| `AdmissionTest` | None: its case of stuck commits had been dropped | **Restored, and it failed** |

Once lag had lowered the admission limit, commits that were stuck far above it kept everyone out while it grew back by a tenth every 50 ms. From 48 to 384 that is
over a second, after which waiting calls are refused. The limit now rises at once past what stays in flight without causing lag.

The same review found no wrong answer or lost commit in deferred numbers or in the reuse of read indexes. No direct test had held a new leader to the order of the log, so
`DeferralGuardsTest` has three more cases of a fail-over.

## What remains

Tests with real processes still assume that nothing stalls for many seconds. `FlowControlTest` expects no refusal, `ContainmentTest` gives its client 5 s, and `CertificatesTest` must connect within its certificate's 8 s.

## One more, in the replacement itself

`AllocationTest` then failed once in a full run, and in 3 of 120 runs under load. Its first pass filled the cache by misses, which are guessed ahead. A reader can reach a guessed page just before
it is marked as one, and the second pass then credits the guess, which allocates. A print showed that in the one failure of 480 further runs. The cache is now filled by `getMany`, and 600 runs passed.
