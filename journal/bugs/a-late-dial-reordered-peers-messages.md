# A dial that was answered late reordered a peer's messages

**Found by** a model review, which [left it open](../decisions/the-leaders-review.md).

**How it showed.** Only in a scripted test on a real node's sockets. Node A dials B. B answers, sends message 1 and gives that connection up, and those bytes are delayed.
B dials A, sends message 2, and that connection breaks too. Then the answer to A's dial arrives, and A heard 1 after 2. The node's logic is promised order. No wrong answer was shown to follow.

**Cause.** `PeerLane` hears only one connection of a pair, and forgot which when the pair ended, though its own dial was still under way.

**Fix.** If a connection that was being heard ends during a dial, nothing is heard on that dial. A message on it ends it, and the next dial is clean.

**Why this cannot repeat for ever.** The review rejected abandoning every dial during which a connection ends, since two distant nodes could keep breaking each other's.
Here a connection is ended only when a message comes on it. Its sender has finished its own dial by then, so that end marks no dial of the sender's.

**Cost.** One more dial, after a connection has broken during a dial.

**Test.** `PeerLinksTest.aMessageOnADialThatIsAnsweredLateDoesNotFollowALaterOne`. It heard message 1 before the fix.
