# A promotion retired part of a live cluster

**Found by** the model that wrote the retirement. It was a known issue of 0.5.0.

**How it showed.** A commit that arrived between two retirements, or a node that could not write its note, stopped `promote` with some nodes retired for good.

**Cause.** Nodes were checked and retired one by one.

**Fix.** Two phases. `Suspend` has a node write its note under a name without effect, and hold its sequencer's proposals (`Proposals`). Once all are suspended, `Retirement` searches and checks again, and only then has each rename its note. A refusal sends `Resume`. A suspension is only in memory, so a restart ends it too.

Not built: a lease, because it could lapse between two retirements and bring the bug back; and freezing the whole core, which would stop reads and lose messages.

**Cost and limits.** Two requests, in client protocol 8. A `promote` that is killed leaves the original without commits until it is run again or the nodes restart, and `status` says so. Nodes of 0.5.0 cannot be suspended: they retire first, and among them the old race remains. An original of three 0.5.0 nodes, and a mixed one, were each retired once with real processes. The simulation never suspends a node.

**Test.** `PromotionTest.noNodeRetiresUnlessAllCan`, `aSuspendedOriginal...` and `anInterruptedPromotion...`.
