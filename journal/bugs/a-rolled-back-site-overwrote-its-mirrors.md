# A rolled-back site overwrote its mirrors, and confirmed commits that they lacked

**Fixed.** Found by independent model testers, on real processes.

**How it showed.** All disks of the main site went back to a snapshot. Mirrors that had restarted followed it and replaced 20 confirmed commits, while `status` said "Healthy". In another run `awaitSecondSite` returned for a new commit, whose number the mirrors had for an old one. In both the site served old data.

**Cause.** A mirror compared the leader's log with its own only up to its commit index, which after a restart is that of its checkpoint. The leader took any report that its log did not contradict, even one beyond its end. And nothing told the main site to stop.

**The fix.**

| rule | where |
|---|---|
| A mirror is sent only committed entries, so it compares its whole log: with entries, and with a snapshot | `Raft.guardsWholeLog` |
| It reports to the leader, and fetches values from the main site, only once that leader is known to have its whole log. The leader counts no report beyond its own | `Raft.isWithinLeadersLog`, `SiteProgress` |
| A mirror that is ahead tells the main site's nodes, which then neither lead, follow nor vote until they restart | `RollbackWatch` |
| The first leader of a site that has restarted as a whole answers nobody until most mirrors have reported, or for 2 s | the same |

The fetch is the same mistake elsewhere, found by reading: a mirror could have filled its old entries with the new history's values.

| option | why not |
|---|---|
| Leave it to the operator, [as before](mirrors-halted-beside-a-rolled-back-site.md) | Every commit until somebody reads `status` is made on old data, and lost |
| The main nodes halt | A supervisor would start them again and again, and `status` could not say why |
| They stand still only while they hear the mirror | A failure of the link would let them serve again |
| The leader waits for the mirrors without a limit | A main site could not start while the second is down |
| The leader judges the reports itself | It cannot for one that is older than its log |

**The price.** After a restart of the whole main site, service begins a round trip later, or 2 s later if most mirrors do not answer. One mirror that returns long after a deliberate rollback stops the site, until its folder is emptied and the main nodes are restarted. There is one new message between nodes, which is sent once the cluster's format is that of 0.8.

**What is left.** A rolled-back site that reaches no mirror serves until it does. Nothing that it commits is confirmed.

**Tests.** `RolledBackSiteTest`, of whose seven cases six fail without the fix. The seventh goes back on purpose.
The tester's program for the false confirmation commits at the rolled-back site, which now refuses. It was replaced by one that demands that refusal, and the confirmed commits after the take-over. For the same reason `SecondSiteTest.mirrorsOfAMainSiteThatWasRolledBack...` cuts the link for its two commits, and asserts the same as before.
