# Differences for idle workstations filled the heap (K65)

**Found by** an independent model tester.

**How it showed.** Eight idle workstations at each node had cached an object of 3 MB. Some hundreds of saves, each of which changed a third of it, killed two nodes of 2 GB.

**Cause.** A change that many hold waits in a shared list, which was bounded only by its length of 2,048. Each entry kept its difference of 1 MB after the cache of values had
dropped it, although no difference of over 8 KiB is ever pushed. A session's own list counted bytes, but only those that a change had when it was added: a difference that a replica
sent later was never counted.

**Fix.** A change fixes what it counts for when it first joins a list, which is 8 KiB at most. Once the cache drops it, it frees all else, including what is filled in afterwards.
The shared list has a budget of bytes, and is emptied into the sessions' own lists at half of it.

**Test.** `GatewayMemoryTest.idleHoldersKeepNoMoreDifferencesAliveThanTheBudgetAllows` walks the gateway's objects and adds up their arrays, so it does not rely on the gateway's own count.

**Cost.** A holder that is silent for over 2 s may have to fetch a value whose difference was loaded from another node after the change was noted.
