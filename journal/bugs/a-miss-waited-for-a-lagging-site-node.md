# A miss waited for a lagging site node

**Still open.** The bound below was [undone](an-office-left-a-sound-site-node.md), and the first test is expected to fail.

**Found by** an independent model review.

**How it showed.** With only the site node's connection slowed, a read took 16 s in the simulation, though the workstation's own way to the cluster was free.

**Cause.** `SiteLink` bounded the waits of syncs and refreshes, but [not of fetches](../decisions/site-nodes.md#an-independent-model-review).

**Attempt.** Fetches and watches have the same 4 s, after which the workstation turns to the cluster. So whatever else holds a fetch in a site node costs seconds too, also in one of 0.5.0.
A fetch's wait begins when those before it are answered, and does not count while a large answer is arriving. A long read that makes progress therefore stays.

**What failed.** With the bound alone, one workstation that read meshes of 4 MiB at 5 MiB/s left a sound site node. That fetched the values which a full answer of the gateway had withheld, behind all later calls, only to withhold them itself.
A full answer now waits for no more values. `SitesTest.valuesThatDoNotFitOneAnswerCrossTheLinkOnce` failed before that.

**Cost.** A workstation cannot tell a slow site node from a full link that both share. There it leaves too, and its pages cross the link again until it returns. That was not measured with a large office.

**Tests.** `SitesTest.aMissDoesWithoutASiteNodeThatLags` failed before the fix. `aLongReadStaysWithASiteNodeThatKeepsAnswering` guards the other side.
