# Prefetched meshes killed a site node

**Found by** an independent model tester.

**How it showed.** Six workstations each prefetched 24 objects of 4 MiB through a site node with a heap of 512 MB, which ran out.

**Cause.** Three things were bounded by nothing that follows the heap. A page stayed pinned, with all its large values, while any fetch of it was under way. Each workstation could have 256 MiB of answers queued. The disk could have 128 MiB of writes queued.

**Fix.** A pin no longer keeps large values: when nothing else can go, the oldest move to disk. Large answers leave under one budget, until the socket has taken them (`BulkAnswers`). A fetch that waits for that holds no values. The disk's queue follows the heap.

**Wrong guesses.** The bytes in flight from the cluster were suspected, but those answers are read one at a time. In the first version, the waiting fetches of a frozen workstation used up the budget of pinned pages, and its colleague left the site node. Each workstation now has a quarter at most.

**Cost.** When memory is short, a value may be dropped before its fetch is answered, and then crosses the link again. Small answers and changes still have only their bound for each workstation.

**Tests.** In `SiteMemoryTest`, with 8 MiB of memory, the cache reached 24 MiB and the unsent answers 72 MiB before the fix. The disk's queue has no test.
The tester's program depends on timing: two later runs passed without the fix. With eight values of 15 MiB for each workstation, the site node died without the fix, and lived in three runs of three with it.
