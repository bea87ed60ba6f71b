# A lock's lease runs from the leader's stamp

**Problem.** A lease ran from the arrival of a heartbeat. One that the network held up for 5.5 s kept a dead client's lock for over 11 s, and the promise is 10 s.
An [earlier fix](../bugs/a-paused-gateway-renewed-a-dead-clients-lock.md) had a gateway notice its own pauses, which covered one place where a message can wait.

**Rule.** The leader sends every node a stamp of the log's clock, two to four times a second. Gateways answer heartbeats with it, the next heartbeat repeats it, and the lease of 7 s runs from the stamp.
A client that repeats a stamp was alive after it, wherever its message waited. A request for a lock carries one too. The watch for pauses is deleted.
Safety is as before: a commit's locks are checked in the ledger.

| question | chosen | what lost, and why |
|---|---|---|
| Where the stamp comes from | A message from the leader | The time in a gateway's own feed needs no message. But it lags by a commit, so fsyncs of a few seconds would end live clients' locks |
| A stamp of an earlier leader | It counts for no later than this term's start | Ignoring it costs a live client part of its lease at each fail-over. Taking it as it is may be too late, if that leader's last entries were lost |
| What is logged | A new command `Lease`, with each client's time | Changing `Renew` or the length of the lease would change how released logs replay |
| A large upload | The client renews on a second connection, which it now keeps | Arriving bytes counted as a heartbeat. But a dead client's bytes can go on arriving from a buffer |
| A large request for a lock | The leader remembers stamps of clients that have no lock yet | By its own stamp alone, a request that takes 7 s to send could never be granted |

**Costs.**

- A holder sends two heartbeats a second, and not one. A stamp is up to 1.75 s old, plus its way from the leader and back, before the next replaces it. So that way may take about 5 s, where a steady delay used not to count at all. That holds only for a steady delay: [a sudden one counts twice](../bugs/a-jump-in-the-round-trip-ends-a-lock.md).
- A client that has had no heartbeat answered for 2.5 s asks its gateway for a stamp before it asks for a lock.
- The second connection had to open within 4 s, which [cost live clients their locks](../bugs/a-clogged-link-ended-locks.md). The bounds in round trips are computed.

**An independent model review** found that a live client lost its lock to one upload after another, each of about 3.5 s, where a new connection takes 1.25 s as it does with round trips of 250 ms.
Heartbeats behind an upload all repeat the stamp from before it, so the session alone leaves a stamp two uploads old. And each commit's answer closed the second connection just before it had renewed.
The simulation could not show this, since its connections need no handshake. Now a heartbeat that waits 0.75 s opens the second connection, which stays until none has waited so long for 4 s.
With real processes the second of six such commits was refused before, and none after. `LifelineTest.behindOneUploadAfterAnother` tries uploads of 1 to 9 s.
Keeping a second connection for every holder would spare the handshake, but double the connections of 3,000 workstations.

**Tests.** In `LocksTest`: `aHeartbeatThatTheNetworkHeldUpDoesNotLengthenADeadClientsLock`, `aLockRequestThatTheNetworkHeldUpDoesNotOutlastItsClient` and `aLockOutlastsFailOversOfItsGatewayAndTheLeader`.
