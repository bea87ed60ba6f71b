# A revoked admin can command a node that is cut off

**Fixed wherever the node could have known. Open for a node that reaches nobody who knows.**

**Found by** an independent model tester, who called [its place outside the failure model](../decisions/what-no-node-can-know.md) a trade and not an impossibility.

**How it showed.** A node that had missed an admin's revocation, and had no leader, took `vouch` and the steps of `promote`, `move-nodes` and `take-over` from that admin. It did so even beside a peer that knew.

**Cause.** These commands exist for nodes without a quorum, and a node learnt of revocations only from a leader. Reading found two more gaps. Five commands each checked the log's unapplied end, but only for the name and not for the key. Others did not check it at all, among them those that resume a node, keep clients out, and list members and baselines.

## The fix

One check, `AdminVetting`, comes before every admin's call that needs no quorum, and replaces the five. It refuses a name or a key that is revoked anywhere in the node's log, or in that of a peer.

A node that has not caught up with a leader asks its peers twice a second, and keeps their last word until it has. In its first 2 s a command waits for those that have not answered. A promoted successor's call does not wait, since a node that has restarted serves after that time.

A peer's word was [once rejected](revocations-that-never-reached-a-log.md), because a stolen key could have workstations erase their caches. Here it only refuses these calls, and ends no session. A revoked node is told nothing and not believed. One that lies, to a node that does not know of its revocation, can make the operator issue another admin's name, and no more.

| option | why not |
|---|---|
| Ask the peers at each command | After a disaster, every step of `take-over` and `promote` would wait for the dead ones |
| Ask as soon as the leader is lost | In a large cluster all would ask all during every election. They begin after 1 s |
| Discount a peer that another peer calls revoked | A liar could then have the honest peer's word ignored |

**The price.** Two messages between nodes, used after `upgrade finish`. A recovery command in a node's first 2 s may wait for the rest of them.

## What no node can know

In run R all of a node's peers are destroyed, and it must obey the admin. In run S they are cut off from it, and have revoked that admin. It has the same disk and gets the same messages in both, so it obeys in both. The same goes for a group of nodes of which none knows, and for a node that restarts after the only peer that knew has stopped.

Only a second proof from the operator could tell the runs apart. Neither was built:

| option | price |
|---|---|
| Take these commands only on the node's own machine | `promote` and `take-over` must command all survivors in one run, so neither could finish |
| Have the authority's key sign each order, with a number that the node has just chosen | A thief of an admin's key lacks that key. But no recovery would be possible without the cluster's folder, which may have burnt with the nodes, and firms with their own authority need another way |

**Tests.** In `CutOffStatusTest`: `anAdminWhoWasRevoked...` and the two after it. `aNodeThatReachesNoPeer...` is run S, and is expected to fail.
