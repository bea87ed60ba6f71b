# An independent test of recovery and revocation

A model tester who wrote none of the code read the changes since 0.6.0 to rehearsals, revocation, certificates, retirement, status and export. It then ran the product's own commands against real nodes on one machine. The commits were `0692bbfc`, 0.6.0 (`4de1b10a`) and 0.5.0 (`0fd4656b`). This entry says what held at that commit, and not what was mended since.

A caller on "another machine" was `curl`, or a small relay, whose source address was the machine's network address. Each case ran once, and all databases but the export's were empty.

## Finds

All were seen first in the code, and then shown.

| | what happened | cause |
|---|---|---|
| 1 | `/health.json` gave the whole status to a revoked reader of a rehearsal in doubt, and to a distant reader of a cut-off node | The page polls with the node's own certificate |
| 2 | A cut-off node told a distant scraper `broken_links 0`, `nodes 0` and `shards 0`. On its own machine they were 4, 3 and 6 | Withheld lists are counted as empty |
| 3 | A promoted restore served a revoked writer whom the original's folder listed, since that folder was read-only. A folder that had moved was passed over without a word | One list of folders serves both for writing notes and for reading them |
| 4 | An original that came back took a write although its successor was calling. On 0.6.0 the same node was retired. Neither log said why | The successor had certificates of 0.5.0, which now retire nothing. That is intended, but nothing shows who must renew |
| 5 | A rehearsal in doubt obeyed a revoked admin's `vouch`. It also looked degraded to that admin, and unavailable to a reader | The doubt guards only sessions and lists |
| 6 | `credentials revoke --noted` stopped at the operator's own name, and left the names after it | Each name is checked as its turn comes |
| 7 | The manual's renewal of all nodes failed in a cluster that had replaced one. It had marked the folder as exclusive all the same, so a later renewal of one node cut that node off from a peer with a certificate of 0.5.0 | A revoked node's folder stays, and the mark is written first |
| 8 | With a standby's folder from 0.6.0, `restore` shut out that folder's admin, and said to use that admin. Renewing it helped | The upgrade step names only rehearsals that are kept |
| 9 | `credentials renew --folder restored`, which the refusal recommends, let in a name that the original's folder listed as revoked, until the promotion | It reads only its own folder's list |

Smaller ones: `sessions` named only the dead node when the others had refused. An alternative that created a table and queried it came through an import as `Unverified`. `export --root` ignores `--without-alternative`.

Finds 1 and 5 are of one kind: the rule is applied to named requests, and a path that is not named stays open. Finds 3 and 9 share a list.

## What held

- A 0.6.0 backup restored on 0.7.0. Through the original's rolling upgrade the rehearsal refused a workstation, and after `upgrade finish` it served it, with either release's command, and refused the revoked one.
- Promotion with the original's admin and one node dead, and promotion past a distant survivor without a leader.
- A distant admin's `status` and `vouch` after a full stop.
- A rehearsal in doubt refused the pages of objects, history, sessions and sites.
- Twelve alternatives that a 0.6.0 client made, with creations, deletions, look-ups, box queries, a set and a root, were all exported and imported. Eleven were then saved, and the fittings came out as in the source. The twelfth is the one above.

**Wrong guesses.** That restarted nodes without a leader would forget a revocation; that a promotion with the original's admin would lose its session once the original was retired; and that ordinary edits of tables would make an export refuse. None did.

## The tests that were changed

None asks less in substance than the new rules allow. Two assertions are loose: `CrashAfterCommitTest` checks only that the second object lacks its new value, and `RevocationWatchTest` takes any failure as a refusal during an unfinished upgrade. `assertTakesOnlyItsOwnCredentials` tries neither an admin nor a web page, which is why it missed finds 1 and 5. The tests were read, and not run.

The [verdicts on the failure model](../decisions/what-no-node-can-know.md#an-independent-check) are beside its arguments.

## Not tried

Separate machines, real partitions and delays, site nodes, salvage, backups in parts or increments, interrupted or rival promotions, expired certificates, commits during a promotion, a browser, a real Prometheus, the offline view, an export that refuses, and alternatives of 0.5.0.
