# After a long outage, a take-over needed the mirror that was down

**Fixed. Larger sites without zones are still open.** Found by reading, when [the order of copying](../decisions/catching-up-in-two-groups.md) was built, and shown in the simulation.

**How it showed.** After a long outage one of three mirrors was down, one copied, and one kept the last cut. The main site was lost. `take-over` was refused, though one node had a whole database with its history.

**Cause.** The node that had gone ahead cannot follow a log that ends before its state. It was left out, and the other was no majority.

**The fix.** Such a node still promises, as a *witness*, so the take-over has its majority. Only the nodes that can go on become voters. The others may have confirmed a later commit together, so the operator must name them all in `--gone`, and the refusal says so. The witness halts and keeps its folder, as any node that is left out does.

| option | why not |
|---|---|
| No mirror goes ahead while another is down | One dead mirror and one outage would freeze the site for good |
| Drop the others from the shards, so that commits go on at once | They would rest on one disk |
| Empty the witness | It may have the only copy of the outage's objects |

**The price.** One field in the order, so it needs cluster version 0.8. Commits wait until the witness has been started on an empty folder and has refilled, or the absent mirror is back.

**What is left.** With over three mirrors and no zones all copy at once, so none keeps the cut. No order helps: among five nodes, placements can leave no two groups that each have every shard.
Placing mirrors as if in three zones would, and was not built. It gives four or five nodes the room of three, and moves most of a site's data at each switch-over and each added node.

**Test.** `LongOutageTest.aSiteWithAMirrorDown...`. As an expected failure it asked for a take-over without `--gone`, which could lose a confirmed commit. It now demands that refusal, and then the history, a commit, and the absent mirror's return.
