# Writers of a large hot object starved (K20)

**Found by** an independent model tester, as a lag. Its program showed the cause once credit had been [narrowed to a link's throughput](a-full-link-let-nothing-through.md): 3 of 1,500 changes committed.

**Cause.** A bulk commit kept its replicas' credit until it was decided. One that waits at the sequencer for a reservation thus kept it from the reservation's holder, whose own commit
could then not be staged. Both waited until the reservation ran out. Before the narrowing that took 16 MiB of waiting commits: three of 6 MB, or a backlog of 120 of 140 KB.

**Fix.** The gateway tells the replicas once a majority has the commit, and they take the credit back. The staged bytes still count against the node's room.

**Test.** `LargeHotObjectTest`.

**What remains.** Commits of over 128 KiB are not deferred, so their writers wait for each group of readers. That costs speed only. On a machine with twice as many
runnable threads as cores the program ended 112 changes behind at 140 KB, and 152 behind at 120 KB, which is deferred. None failed.

A later search for a stall found none. In the simulation the same load keeps its rate, and stays 100 to 150 changes behind where 120 KB stays under 50. The writers stand still while a group of readers computes,
and readers of different lengths have different places in the queue, so a change can wait for several groups: 5 s at worst, against 1 s. Sending large writers back for a reservation, as small ones are,
made that 3.5 s, but 7.5 s against 5.4 with 1 ms more between nodes, and was dropped. The cure is to defer them, for which the sequencer would have to carry their values.
`LargeHotObjectWaitsForReaders` counts the changes that are made beside one reader, and is expected to fail: 1 of 8, against all 8 at 120 KB.

**Cost.** One flag in a message of protocol 6.
