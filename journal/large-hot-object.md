# Writers of a large hot object starved (K20)

**Found by** an independent model tester, as a lag. Its program showed the cause once credit had been [narrowed to a link's throughput](a-full-link-let-nothing-through.md): 3 of 1,500 changes committed.

**Cause.** A bulk commit kept its replicas' credit until it was decided. One that waits at the sequencer for a reservation thus kept it from the reservation's holder, whose own commit
could then not be staged. Both waited until the reservation ran out. Before the narrowing that took 16 MiB of waiting commits: three of 6 MB, or a backlog of 120 of 140 KB.

**Fix.** The gateway tells the replicas once a majority has the commit, and they take the credit back. The staged bytes still count against the node's room.

**Test.** `LargeHotObjectTest`.

**What remains.** Commits of over 128 KiB are not deferred, so their writers wait for each group of readers. That costs speed only. On a machine with twice as many
runnable threads as cores the program ended 112 changes behind at 140 KB, and 152 behind at 120 KB, which is deferred. None failed.

**Cost.** One flag in a message of protocol 6.
