# Transfers were repeated and given up while their bytes arrived (K71)

**Found by** an independent model tester.

**How it showed.** A node on a line of 100 Mbit/s had missed 192 MiB in objects of 16 MiB. After 157 s its line had carried 1,724 MiB, and it had applied none of them.

**Cause.** Every wait between nodes was a constant, plus a guessed size at a guessed 10 MB/s. A repair guessed 512 bytes an object. So it asked the second replica after 3 ms, asked both again each
second, and closed the call after 3 s. Each answer then arrived for a call that no longer existed. Copies, the history, snapshots of the ledger, large requests to the sequencer and the leases of
bulk commits had waits of the same kind.

**Fix.** One rule, in `Transit`: such a wait runs on the link's clock. While bytes move on a bulk lane, a sounding goes down it and back ten times a second, and the clock shows when the last
one that returned was sent. At rest it is the ordinary clock.

**Options not taken.** Waiting for as long as any bytes arrive would wait for ever for a lost message on a busy lane. Announcing each answer's size would serve only reads, and still needs a speed.

**Also.** Every replica of a node could repair at once, each with up to 64 MiB in memory. They now take turns under one budget of bytes.

**Tests.** `SlowLinksTest.aNodeThatMissedLargeObjectsIsSentEachOnce` and `anAnswerThatIsLostOnABusyLaneIsAskedForAgain`. The simulated network now reports parts of messages, as sockets do.

**Cost.** Three new messages in protocol 6. A large read waits for a replica whose bytes are arriving, even if another would be quicker, unless it is a known outlier. The next read goes elsewhere.
If a node freezes in the middle of a transfer, that is noticed up to 2 s later.
