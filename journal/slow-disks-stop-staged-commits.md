# Fsyncs of 2 s stop staged commits (open)

**Found by** the simulation, in a search for siblings of [the sessions that slow links closed](long-round-trips-closed-sessions.md), and shown on real processes.

**How it showed.** With fsyncs of 2.5 s on all three nodes, a commit of 100 kB did not succeed in a minute. With 1 s it took 4 to 7 s. A commit of 10 bytes, which goes in the log, took 5 to 10 s even at 2.5 s.
In the simulation, staged commits took 12 to 28 s at 1.5 s, and none succeeded at 2 s.

**Cause.** A gateway gives staged writes `GatewayLimits.STAGING_MICROS`, 2 s, to become durable on a majority. Then it refuses the commit as if the shard had none, and each retry stages anew and meets the same limit.
With the limit at 10 s, the simulation committed at fsyncs of 2 and 3 s. No session is closed, since a read index waits for no disk.

**Why it is open.** The same limit is how soon a commit learns that a shard has no majority, so raising it would slow that refusal for everyone. A fix must tell a replica that is writing slowly from one that is gone. None has been tried.

**Test.** `SlowDisksStopCommits` in `rigs/known-bugs`, which is expected to fail.
