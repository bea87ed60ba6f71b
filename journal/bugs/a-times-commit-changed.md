# A time's commit changed (K1)

**Found in** the project's own journal, from a simulated run.

**How it showed.** All clocks were set a minute ahead while the nodes were down. A time in that minute led to the last commit before the jump, and to a later one once the clocks were mended and the time had truly come.

**Cause.** No node can tell that jump from an outage, so the first answer was the only sensible one. But every look-up judged the whole history anew, and later epochs changed the judgement.

**Fix.** One rule: a time is looked up in the history as it stood when it was first asked for. The leader logs that present, and repeats it to whoever asks again (`Times`).

**Options not taken.** A record of the clocks' steps cannot see one made while the nodes are down. The workstation's clock may be as wrong as the servers'. Letting the client store its answer would let any reader falsify it.

**Test.** `ClocksTest.aTimeThatFastClocksPassedKeepsItsCommitWhenItTrulyComes`.

**Cost.** The ledger remembers the last 20,000 times that were asked for, about 40 bytes each on disk. An older one is looked up anew, which differs only if most clocks were wrong around it.
A time that was first asked for under wrong clocks keeps the answer that those clocks gave.
