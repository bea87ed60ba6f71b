# A drain never ended beside a revoked or dead node

**Found by** a model, as a lead from reading the code. A simulated test then showed it.

**How it showed.** Of six nodes, one was drained and another revoked or dead. The drained node gave up all its replicas, but never its vote.

**Cause.** Five nodes were staying, so five voters were wanted. A voter is removed only when enough sound ones remain, and only four were sound.

**Fix.** Five voters are wanted only while five nodes are sound, or shards have five copies.

**Test.** `DrainBesideLossTest`. Where too few nodes remain for every copy, a drain still waits for one to be added.

**Cost.** Five nodes of which one has been dead for five minutes now have three voters, until it returns. They survive the loss of one more node, as before.
