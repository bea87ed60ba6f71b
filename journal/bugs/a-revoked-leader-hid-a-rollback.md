# A revoked leader hid a rollback from the mirrors

**Fixed.** Found by an independent model tester, as the rest of [an earlier bug](a-rolled-back-site-hid-behind-a-change-of-voters.md). Its two siblings were found by reading.

**How it showed.** A node was revoked, and all machines of the main site then went back to a time before that. If that node won the election, the site served old data and took commits, though it reached every mirror.

**Cause.** A rollback was found only where a leader sent its log to a mirror. A mirror hears no revoked node. For the same reason two other sites served on: one from before its mirrors were added, whose leader calls none, and one whose nodes have all been drained since.

**The fix.** The mirror no longer waits to be shown a log.

| whom the mirror meets | what happens | where |
|---|---|---|
| A node that it trusts | A mirror without a leader says where its log ends. The node compares that with what it has *committed*, stops if the two cannot be one history, and says so. The mirror then stops the others, as before | `RollbackWatch`, `Raft.hasLost` |
| A node that it has revoked | It sends and believes nothing. The node asks, as it always did, and is told only that it is revoked. If a mirror of its own says that, it never leads again | `LocalAdmin.onRevokedByPeer` |

So a revoked node learns nothing new, and stops nobody: its messages are dropped, and now so is its word that another node is revoked or left behind by a take-over, which used to be believed.
A node that has stopped also no longer counts in a quorum read. It did, until its leader noticed the silence.

| option | why not |
|---|---|
| The mirror looks at a revoked leader's log | A stolen key could then stop a sound site |
| The node makes a quorum read, and then looks for the mirror's entry | Exact and short, but that read succeeds only once the site serves |
| Compare epochs alone | A term's first epoch is logged only once its leader serves. They are used only where the log is trimmed |
| A node that any peer calls revoked never leads | A restore that is promoted by mistake, and then given up, says that of the original's nodes |

**Wrong guesses.**

- That it is enough for each node to stop itself. The first ones did so before the others knew of the commit, and before the mirrors had compared anything. Those then said that they waited for a `vouch`, or for the link. Hence the answer to the mirror, and a leader that stops first sends its commit index.
- That the old site's new term is the higher one. Restarts in the lost time may have raised the mirror's further, and the old site then looks like a deposed leader's followers. So a node adopts the mirror's term, and judges after the next election.

**The price.** Two messages between nodes, of which a mirror sends one to each main node five times a second while it has no leader. Nothing otherwise.

**What is left.** We wrote here that a site from before its first mirror does not wait at its start, and so serves until a mirror's word arrives. That holds only in the simulation. A real node leaves 2 s for a restored database's call before it stands for election, and a mirror dials again within 0.1 s, or 1 s if nothing answers. Three nodes as processes were rolled back three times beside a polling workstation, which read nothing. With the mirrors stopped it read the old data. `RolledBackDisksTest.aNodeFromBefore...` keeps that so.
A site whose nodes are all revoked stops only with TLS, without which a drain revokes nobody, and only beside a mirror that it knew.

**Tests.** `RolledBackVotersTest`, and `RolledBackDisksTest.aNodeThatHasBeenDrained...` on real nodes. `RolledBackSiteTest.noCommitIsConfirmed...` withholds the logs' comparison, so it now withholds the new message too.
