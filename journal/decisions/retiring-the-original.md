# A promotion retires the original

**The problem.** In 0.4.0 `promote` refused while a node of the original answered, and took silence for consent. So the operator had to stop the
original, and a stopped original is exactly one that can start again: `OriginalReturnsAfterPromotion` had both databases take commits. Three rounds of fixes
([one](../bugs/promoted-beside-a-relative.md), [two](../bugs/promoted-beside-an-older-original.md), [three](../bugs/a-later-folder-missed-earlier-restores.md)) had added guesses about who might be at an address. Two matched the text of an error, and one took a failed session for kinship.

**The rule.** Every node of the original is retired or declared gone. A retired node writes the file `retired` in its data folder, halts, and
refuses that folder from then on. Why a node does not answer is printed, and never interpreted. Only the chosen design was built.

| option | why not |
|---|---|
| Log the retirement as a command | It needs a majority, and the usual original has lost that |
| Keep a retired node running, to refuse sessions and name its successor | Every agent would need a retired state. Halting and not starting is two checks |
| Have the word name each address | A backup of 0.2.0 or earlier names none, so there would be two forms. The refusal lists them instead |
| Retire a majority only | Enough for Raft, but `vouch` can revive a minority |
| Drop the search for sibling restores | The rule alone is sound: after one promotion the original is out of reach, so a second needs the word. But after a disaster the word is always given, and would hide a sibling that the folders know of |

**Retiring is destructive where refusing was not.** A mistyped `restore --promote` during a rehearsal would now stop the live database for good. So `promote` first
checks everything that can refuse, and retires nothing unless it can finish. It also refuses while a node has commits that the backup lacks, unless told to
abandon them. A live database nearly always has some. The data stays for `salvage`.

A node says which database it has, and where that came from, out of its own log (`DescribeOwn`), so no majority is needed. The nodes that answer name the members, which covers
those that joined after the backup. An original that is live ends the walk up its ancestors, since its own promotion dealt with those.

**Left.**

- A false word. That is the [failure model](../../docs/guarantees.md#the-failure-model).
- A commit that comes between the check and the last node's retirement stops `promote` half-way. Leaders go first, so that usually nothing is retired by then.
- The simulation never retires a node.

## Three ways past the check

An independent model review showed each with a test that failed.

| what happened | rule | test in `PromotionTest` |
|---|---|---|
| A node that had restarted without a quorum reported the last commit that it had *applied*. Acknowledged commits in the rest of its log were abandoned unasked. That is the usual state of an original | A node answers from its whole log (`LocalAdmin`). So a sibling's promotion and a new member count too, applied or not | `aCommitThatARestartedNodeHasNotApplied...` |
| A retired node took commits for the 250 ms until it halted, and nothing checked again before it retired | `Retire` names the last commit that may be there. The core checks that and stops in one step. An acknowledged commit is in most voters' logs, so one of them refuses | `aNodeRetiresOnlyWithoutLaterCommits...` |
| `--unreached-are-gone` passed over a running node of 0.4.0, or one that had revoked the admin | What completes a handshake as an unrevoked node of this authority runs, and no word covers it | `anOriginalThat...StopsAPromotion` |

In 30 promotions of three nodes, one commit raced with `promote` at delays of 12 to 360 ms. Nine were acknowledged, and each stopped it with nothing retired, one of them at the second check. The other 21 were not.
A node also retires for one successor only, or two promotions at once could both pass before it halted.

Freezing all nodes first would make the second all or nothing. But a freeze must end if `promote` dies, so it needs a lease, and then the same check at retirement is needed anyway. It would also
let a refused `promote` stall a live database.

Also read, with nothing found: who may retire a node, a repeated or interrupted `promote`, the dash, and the exemption of revocations from tickets.

## Four smaller faults

An independent model review had found these by reading. Each was shown by a test before its fix.

| fault | cause | fix | test |
|---|---|---|---|
| `promote` missed a live sibling across three generations of folders | `init` noted the new addresses only in the folder before | They go to all forerunners, and are read from all, as node numbers were | `PromotionTest.theFoldersLeadToAPromotedRestoreOfAnyGeneration` |
| A revocation missed a folder whose node folders had moved | Only the nodes' settings named the database | `init` writes `authority/database`, and one test decides for the given folder and the admin's | `RestoreTest.aRevocationIsNotedInAFolderWhoseNodesHaveMovedToTheirMachines` |
| A waiting revocation turned other operators away | Each retry spent every ticket for the cluster | It spends none, since nothing can undo it | `AccessGuardsTest.revocationThatIsAskedForAgainAndAgainHoldsUpNoOtherChange` |
| `credentials issue` failed after writing the credentials | It read every node's settings for addresses to ask | Damaged copies are passed over | `SetupTest.credentialsAreIssuedThoughANodesSettingsAreDamaged` |

## A number that a distant standby repeats

`DistantStandbyRepeatsANumber` stays open, since no simple rule ends it. Forbidding `add-node` in a rehearsal only moves the clash to after the promotion. A block of
numbers for each folder fails again for two standbys that are made from copies of one folder, and does nothing for those that exist. The cure is to put the database in a node's certificate, which changes every handshake.

## A dash for a file

`backup - | gzip` wrote a file named `-`, since only `import` and `export` knew the dash. Now the type of an argument decides (`FileOrStream`), and a plain path refuses it, in the
rigs' commands too. A backup does not stream: it is resumed from its partial file, and a restore reads it twice and in parallel.
