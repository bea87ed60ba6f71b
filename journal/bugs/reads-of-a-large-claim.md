# Many reads of a large claim filled the nodes' heaps

**Found by** an independent model tester. No data was lost.

**How it showed.** On heaps of 384 MB, 100 clients called `claimedObjects` from 30 threads each, for a claim on 100,000 pages. Nodes died of a full heap.

**Cause.** The question is tiny and its answer takes 1.6 MB. A gateway forwarded up to 32,768 of them, and repeated each every 500 ms. The answers shared a lane with the log's heartbeats. Lists of claims had the same fault, at 1,000 claims an answer.

**Fix.** A gateway has two such questions under way at most. Sessions take turns, and one that has waited 5 s is refused as overloaded. A large claim's objects take the bulk lane, and are asked for again only once that lane has had time.

**Test.** `ClaimListingsTest`.

**Cost.** A gateway answers two such questions in each round of the log.

**Its program.** The nodes now live in every run. It passes with 40 clients, and with all 100 if their one JVM has 3 GB. With the 768 MB that it was written for, that JVM ran out of heap in both runs on a busy machine.

**That is no leak.** The client keeps nothing of claims. An answer hangs on its call alone, and the session forgets the call as it hands the answer over. Beyond that a connection holds the one frame that it is reading.
A heap dump at the failure had 298 answers of 1.6 MB, which take 2 MB each on that heap. Of these, 265 had been handed to their calls, which only threads' stacks still held, and 33 were on the stacks of threads at work on them.
None was in a cache, a queue or a map. The 100 connections decode faster than the 3,000 callers get a core to take their answers, and those asked for 4.8 GB in all. Nothing was changed.
