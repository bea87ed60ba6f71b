# Three admitted cases that break no promise

A model review of 0.5.0's journal listed these as possible wrong answers. Nobody else has checked the verdicts yet.

**A time leads to one commit, and later to another.** Most clocks are set forward, and the leader that doubted the jump is replaced. The new leader does answer for a time
that has not truly come, which is the stated case of clocks that are wrong alike. But the answer does not move. The ledger looks a time up in the epochs as they stood when it was first asked for,
and that came after the [run that showed the move](../decisions/history-that-survives.md). `ClocksTest.aTimeKeepsItsCommitThoughTheLeaderThatDoubtedItIsGone` stages the change of leader, and passes with no
change to the product. The case beside it stages a restart of all nodes.

**A node with a wrong ledger serves for up to five seconds.** It takes another bug to make a ledger wrong, and none was reproduced. The comparison of checksums is a net under such bugs,
and the manual promises just that: every five seconds, and the node that differs from a majority halts.

**A write that a body hands to another thread commits once for each run.** The program asks for a separate transaction in each run, and gets each exactly once.
The library [cannot tell it](audit.md) from any other thread's write. The manual says that a body may run again, and so must have no other effects.
