# A drain that was called off came back

O17 and C23. Found by an independent model tester. Its sibling in claims was found by reading, and shown in the simulation.

**How it showed.** `drainNode` went to a paused node, was repeated through another, and was then called off. When the paused node resumed, the drain began again, and the node was revoked for ever.
Likewise a `releaseClaim` of a process that had ended released the claim that the next process had taken.

**Cause.** Nothing told a late copy from a new call. Admin calls had no id. A claim's id orders only the calls of one process.
0.3.0 has no guard either, but passes that program. By reading, that is luck: a follower that resumed found its election timeout over, and had no leader to send the call to before it saw the connection close.
Since `166a8879` that timeout leaves out the node's own pauses.

**Fix.** The client first asks the sequencer for a ticket, and sends the change with it. The sequencer turns it away if it has decided a change on the same subject since it gave the ticket,
or if another sequencer gave it. A client that is still there asks again. One subject is the cluster: nodes, revocations, restore and promotion. Each claim's name is another.
The other admin calls need none. `vouch` goes to one node's process and is never repeated elsewhere, a break names a claim's number, and `provision` and `allocate` only use up pages.

**Not taken.** A gateway that drops what it reads after a pause does not cover a call that waits in a paused leader's socket, or in the network. An id does not cover a command that was interrupted.

**Test.** `LateChangesTest`.

**Cost.** One more durable round for each such admin call, `claim` and `releaseClaim`. Nothing is stored.
