# A promotion retired a database unasked

**Found by** an independent model tester, in [the fix for returning originals](an-original-came-back-within-reach.md), before its release.

**How it showed.** Production was a promoted restore. An old standby was promoted from a machine that could not reach it. `promote` named only the dead original, and within seconds the standby's node retired production.

**Cause.** The nodes retired every database that their source named. That list was made for erasing caches, and has the folder's other promotions and all ancestors. So a database that 0.5.0 had promoted would also have begun to retire once it was upgraded.

**Fix.** `promote` notes separately the databases that it named as out of reach and the operator declared gone. The nodes retire only those, and a restore inherits none. A promotion that only the folder tells of is named, and needs `--abandon-later-commits` too, unless a live database that was reached has replaced it.

**Cost.** A second restore needs both options even if the first is long dead, or its promotion never finished. A promotion at cluster version 0.5 takes no notes, so it retires nobody later.

**The same tester's other finds.**

| find | outcome |
|---|---|
| A forwarder that hung up counted as another answer, so the calls slowed, and a restarted original committed for seconds | It now counts as nobody |
| After the manual's fail-back, workstations refused the original's nodes | The manual has their step |
| An original commits until the call arrives, as while the JVM remembers for 10 s that its name did not resolve | [Fixed as far as it can be](the-successors-call-came-late.md) |
| Two restores that were each declared gone for the other refuse each other's calls | [Fixed later](two-restores-refused-each-others-calls.md) |

**Tests.** `ReturningOriginalTest` and `OriginalReturnsWithinReach`.
