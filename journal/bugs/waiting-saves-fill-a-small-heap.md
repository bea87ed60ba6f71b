# Commits that waited for a reservation used up a small node's room

**Found by** an independent model tester. No data was lost.

**How it showed.** On heaps of 384 MB, 16 clients saved 1 to 4 MB each beside one busy object. In 45 s they made 32 commits, unrelated saves waited 10 s, and 18 calls failed at 30 s. The same load passed on heaps of 2 GB.

**Cause.** A commit that waited at the sequencer kept its staged writes and its gateway's credit, and nothing bounded their sum. `Shards.step` grants credit only while the unsaved and staged
bytes are under one and a half checkpoints, so the reservation's holder got none until the node called itself stuck. `Intake` could fill in the same way. Sixty saves of 120 KB did it too on a smaller heap.

**Fix.** The sequencer lets a third of a checkpoint wait, in the whole cluster. It answers a further commit `MustWait`, and keeps its place as a reservation. The client waits for that, and sends the writes again.
A commit that has had its turn does not wait twice, so a slow upload cannot starve. One that does wait at the sequencer gives up its credit in `Intake`. The bound replaces that on the waiting commits' read sets.
The same load now makes 349 commits and none fails. The longest unrelated save takes 0.2 s.

| not chosen | because |
|---|---|
| Leaving waiting commits out of the node's sum | Nothing would bound their memory |
| Credit out of turn for a holder | Those that wait can be holders too |
| Refusing as overloaded | The commit loses its place, and is uploaded over and over |
| Sending every bulk commit back | A wait of milliseconds would cost a second upload. So one commit may pass the bound if its holders end within 750 ms |

**Test.** `WaitingCommitsTest`, `ReservationsTest` and `ClientConnectionsTest.aCommitGivesUpItsCreditWhileItWaits`. `LargeHotObjectTest` counted every answer to a commit, and now leaves out `MustWait`, which ends none.
`ParkedCommitsTest` expects that answer at the same size at which it expected a refusal.

**Cost.** One more reply in protocol 6. A commit that is sent back is uploaded twice, and holds its objects during the second upload, for 10 s at most. If that runs out, it can cost the next holder an attempt.
At first the bound [followed only the leader's heap](waiting-commits-and-a-smaller-heap.md).
