# A baseline of lost history lingered

**Fixed.** Found by the simulation, as seed 3753 at commit `0815b655`: "progress: no recovery". `UnconfirmedBaselineTest` fails without the fix, since the name stays taken. It does not reproduce what `status` said.

A shard with one replica lost its history before commit 7, since its disk was full and its node then crashed. Meanwhile a client had named commit 3 as a baseline. That could never be confirmed.
The leader went on waiting for the confirmation. All that time `status` said that a node lacked a baseline, and told the operator to drop one that nobody had been promised.

Now the leader drops an unconfirmed baseline as soon as most of a shard's replicas report its commit lost. A confirmed one is never dropped.
