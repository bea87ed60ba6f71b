# A benchmark's machines waited for one that had failed

**Found by** [a run on many machines](the-peak-on-quiet-servers.md), in which a worker's JVM crashed in generational Shenandoah.

**Cause.** That slice's `bench join` ended with an error and told nobody. The others would have waited 30 minutes for its results.

**Fix.** A slice that leaves early, by an error or by Ctrl-C, notes that in the database. The others end at their next meeting, and name it. They still wait 30 minutes for a machine that dies whole.

**Turned down.** Another collector. The crash is the JVM's, and was seen once, so no test could show that another avoids it. The published figures were measured with this one, and ZGC [was slower](peers.md).
`--worker-jvm-arg=-XX:+UseZGC` chooses it. A run whose worker crashes is still lost.

**Test.** `BenchTest.noSliceWaitsForOneWhoseWorkerHasDied`. Its worker dies at its start.
