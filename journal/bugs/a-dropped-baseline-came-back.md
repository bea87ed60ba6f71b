# A dropped baseline came back

**Found by** an independent model tester, on 0.5.0.

**How it showed.** A client's node was paused during `keep`. The call succeeded through another node, and the baseline was dropped. When the first node resumed, the baseline was there again.

**Cause.** The sequencer recognised a repeated `keep` only while the name existed.

**Fix.** A `keep` carries a ticket, as claims and operators' changes do. It is fenced if that name has been kept or dropped since, or the leader has changed.
The ticket is a field that an older node does without, so `keep` works throughout a rolling upgrade.

**The other requests that are retried and change state,** by reading:

| request | why a late copy does no harm |
|---|---|
| Operators' changes, `RestoreBaseline`, `DropPins` and claims | They have tickets |
| `DropBaseline` | It names a serial number |
| `Lock`, `Unlock` | A lock's number is refused once it or a later one has ended |
| `Pin`, heartbeats | A client's turns rise. The last 4,096 clients that closed all their snapshots are remembered. Beyond those a late copy costs room until it expires |
| `Resolve` | It decides one transaction, once |
| `Register`, `Allocate`, `Provision` | They only use up numbers |
| `Reserve` | Its lease ends it |
| `Vouch`, `Retire`, `Introduce` | They go straight to one node, and are not forwarded |

A `keep` that has not returned yet may still take effect twice, if a colleague drops the baseline between two of its tries.

**Cost.** One more round trip for each `keep`. Clients of 0.5.0 send no ticket.

**Test.** `BaselinesTest.aLateCopyOfAKeepRevivesNoDroppedBaseline`, and [the model test](../measurements/pins-against-a-model.md).
