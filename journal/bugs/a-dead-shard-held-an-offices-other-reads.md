# A dead shard held an office's other reads

**Found by** an independent model tester.

**How it showed.** While a colleague behind the same site node read 20,000 objects of a shard with no live replica, a read of 2,000 from a healthy one took 20 s. In the simulation it timed out after 30 s.

**Cause.** `Uplink` had one queue and one window. A call for the dead shard kept its place for the 3 s until its refusal, and that wait shrank the window as if the link were full. The budget of pinned pages in `SiteFetches` was shared in the same way, and one call could carry shared loads of several shards.

**Fix.** A call is on the link only until it or a later one is answered, as in the client's `SendWindow`. After that it counts against its own shards alone, and refusals leave the window as it is. Each call of `Loads` is for one shard.
Workstations take turns, and work that cannot start is passed over (`FairQueue`). Fetches for one set of shards pin about half of the budget at most (`SharedBudget`). Queued calls that only a departed workstation wanted are dropped.

**Not chosen,** by reasoning: a window for each shard would multiply the queue on the link by the number of shards. Forgetting overtaken calls altogether would let a slow cluster collect any number of answers, which would then flood the link.

**Cost.** A batch over many shards takes more calls. That was not measured.

**Tests.** `DeadShardTest.aColleaguesReadOfItDelaysNoOtherReadInTheOffice` and `norDoTheReadsOfManyColleagues` failed before the fix.
