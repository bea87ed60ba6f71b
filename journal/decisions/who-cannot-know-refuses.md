# Who cannot know, refuses

**This holds.** It replaces the last two sections of [revocations that never reached a log](../bugs/revocations-that-never-reached-a-log.md).

**Problem.** Three known issues let somebody in, each with a test that was expected to fail. A rehearsal that could not reach its original served a name that the original had revoked, and a cut-off node showed it the status. An original at cluster version 0.5 never told its rehearsals. And a node's key that named no database could retire a promoted one.
The old argument said that a node which hears nothing must answer, since a rehearsal is for disasters. A model's study saw the gap: it must answer *the operator*, who can hold something that a revoked person cannot.

## A rehearsal

Every certificate now names the database of the folder that issued it. A rehearsal's node always takes those that name it. It takes others only for 10 s after its original has listed its revocations, and a quorum read there has confirmed the list (`RevocationDoubt`).

| option | why not |
|---|---|
| Only its own credentials, always | The least code, but no workstation could try a rehearsal as it is, and a promotion would no longer take over what the rehearsal has heard |
| Hearing once since the start is enough, as the study has it | A link that fails a minute later leaves the same hole |
| Believe any node of the original | A minority that is cut off answers with an old list |
| Believe an original of 0.6.0, whose answer does not say whether a quorum stands behind it | The same hole during each upgrade. It is treated like 0.5, which does not answer at all |
| Refuse with `DENIED` | It is final for a client, and doubt passes: at an election of the original, or in the 2 s after a restore begins. So it is `UNAVAILABLE`, and the message comes only at the caller's timeout |

A first version had `credentials revoke` pass over a rehearsal that was in doubt. An old test caught that: just after a restore, the name no longer reached the rehearsal's log. The command now waits 5 s for the rehearsal's next call, and `promote` reads the original's folder unasked.

## A cut-off node

A node that has not followed a leader for 10 s, or since it started, gives its status and lists only to its own machine. The 10 s keep an election from blanking the metrics.

A plain refusal was the first plan, and was dropped on reading its users. Workstations ask for the status to learn which database is at an address. `vouch` and `promote` ask it who the members are and whom the node hears, from the operator's machine, just when there is no leader. So everybody learns the node's identity, and an admin also its members, its commit number and what it waits for. [What that leaves](what-no-node-can-know.md#3-a-revocation-that-a-node-has-not-heard-of) is in the failure model.

## Keys that name no database

Such a node's key retires nothing. But it could still pose as a peer with its number, so `promote` also demands that the rehearsal's nodes show certificates that refuse such keys. `credentials renew` gives those once it is handed all nodes together. Giving them to one node alone would split a cluster at a routine renewal. It knows the folder's own nodes by their keys, so that it never adopts the original's node of the same number.

## Cost

One quorum read at the original for each call of a rehearsal's node, which comes every 2 s. One field in client protocol 9, and two in a forwarded call. After a disaster, and while the original's upgrade is unfinished, people need credentials from the rehearsal's folder to inspect it. Prometheus gets little but `ready` 0 and `leader` 0 from a node that is cut off.

**Tests.** `RevocationWatchTest`, `CutOffStatusTest`, `SecuredSamplesTest`, and in `PromotionTest`: `aRehearsalThatReachesNoOriginal...`, `aNodesKeyThatNamesNoDatabase...` and `aRehearsalWithAnEarlierReleasesCertificates...`.

**Tried on real processes,** by the manual: three nodes of 0.6.0, a name revoked after the backup, two nodes killed and the third restarted on this release. Restore, inspection and promotion needed no new step. The workstation's credentials were refused until the promotion and served after it, the revoked name stayed out, and a node that came back was retired. All ran on one machine, so a cut-off node's answer to another machine is tested only on the scripted network.

## What the first version missed

An independent model tester found both over HTTP, which no test of this had used.

- `/health.json` polls the nodes with the node's own certificate, from its own machine. So it gave a revoked name all that `/status.json` withheld. A caller whose status is withheld now causes no poll. The other pages that poll, for sessions and sites, were already refused at their first call.
- `/metrics` printed what was withheld as 0, so the alert on `broken_links` ended 10 s into a partition. It now leaves those metrics out.

`WebTest` has both.

The tester also found these:

- A rehearsal in doubt refused sessions, but obeyed a revoked admin's `vouch`, and would have retired at its word. Calls that need no session had no check. Those that change a node now have the same one. Those that only describe it stay open, since another restore's `promote` must recognise a rehearsal.
- `restore` and `promote` read the original's folder through a list that was made for writing notes, and so skipped one that was read-only, as a copy is after a disaster. They now read every folder that can be read. `promote` names one that cannot, and `credentials revoke` one that takes no note. Neither refuses, since the folder may have burnt with the nodes.
- `credentials revoke --noted` stopped at the operator's own name. That now comes last.
- A restore that 0.6.0 promoted with certificates of 0.5.0 could no longer retire its original, and nothing said so. The refusal is the price of the rule, since such a key may be any cluster's. `status` now warns while a successor has such a certificate, and is degraded while an original's node runs and refuses. A successor that still runs 0.6.0 says nothing.

`RevocationWatchTest` and `ReturningOriginalTest` have these.

The manual's renewal of all nodes failed at the folder of a replaced node. By then it had marked the cluster's folder as exclusive, so the next routine renewal of one node cut that node off. The mark is now written last, and revoked nodes are skipped and not counted.
"All nodes" still means those whose folders are in the cluster's, which keeps no other list. `RenewalTest` has a folder that has moved away as an expected failure.

The rehearsal's refusal recommends `credentials renew`, which would certify a name that only the original's folder listed as revoked. `issue` and `renew` now read the folders that the authority came through too.
