# Fsyncs of 2 s stopped staged commits

**Found by** the simulation, in a search for siblings of [the sessions that slow links closed](long-round-trips-closed-sessions.md), and shown on real processes.

**How it showed.** With fsyncs of 2.5 s on all three nodes, a commit of 100 kB did not succeed in a minute. With 1 s it took 4 to 7 s. A commit of 10 bytes, which goes in the log, took 5 to 10 s even at 2.5 s.

**Cause.** A gateway gave staged writes 2 s to become durable on a majority. Then it refused the commit as if the shard had none, and each retry staged anew and met the same limit.
The simulation showed three siblings. Round trips of 3 s met the same limit. At 6 s a bulk commit took its replicas for silent before their credit could arrive.
With fsyncs of 5 s a bulk commit's 20 s of life were over before the sequencer saw it, since a gateway sees the log's clock late.

**Fix.** Nodes already greet each other every second, and the core now passes that on to its gateways. While a majority of each shard is heard and has not declined, a commit waits as long as its writes live.
Otherwise it is refused after 2 s, as before. The writes live longer by four times what the gateway's last decision took, up to 2 minutes.

| not chosen | because |
|---|---|
| A longer limit | Every refusal for a lost majority would be as late |
| A replica says that it is still writing | That is late too on a long link, and needs a new message |

**Tests.** `SlowDisksTest` and `SlowLinksTest.writesAreStagedAcrossRoundTripsOfSeconds`.

**Cost.** If the disks of most of a shard's replicas hang, or their answers are lost while the links stay up, a commit is refused after 20 s, not 2 s.
