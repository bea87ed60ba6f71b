# An independent test of areas

A model tester that wrote none of the code read [the change](../decisions/areas.md), and then used it by the manual with a group's credentials. It used the public API, the commands and the pages, and forged no message.
The clusters had three or four real nodes with TLS, on four cores. It tried dd7a49c2, and again after the fixes.

No call read or changed an object outside the group's areas. Three finds let the firm's own data or words reach a group.

## Finds

| find | kind | state |
|---|---|---|
| After a take-over or a restore, a new area got the number of a lost shard. A session's unsaved new object was then saved into that area, and its group read it. After the take-over there was no clash | leak | Fixed, rerun both ways |
| A transaction that changed a shared ship, and also put a new object under a root, created that object in the ship's area | leak | Refused now, rerun |
| A claim on both a shared and a secret ship showed its name to the group | leak | Fixed, rerun |
| Revoking a node's key with `--unlisted` said "Revoked", and the node went on voting | false comfort | Refused now, rerun |
| With a group's credentials, 0.6.0's `undo` changed the area, and its `backup` wrote 12 objects where there were 2 | wrong result | That client is refused now, rerun |
| A watch of a forbidden object was accepted, and never reported | silent failure | Fixed, rerun |
| After a withdrawal, a watch or a followed query of that area falls silent | silent failure | It logs a warning, and the manual says so |
| A group's `export` failed once the firm had had an alternative, or if the ship referred to the outside | needless refusal | Fixed, rerun |
| A denial named the page's first object, and `renew` renewed a revoked key | other | Fixed |
| By reading, a site node of 0.6.0 accepts a revoked key | other | The manual says so |

## What held

- **Calls.** Reads, versions, the past, baselines, blind writes, locks, claims, edits, queries, sums, sets, undo and roots were denied outside the areas. A body that caught a denial could go on and commit.
- **The firm's tools.** With and without `withArea`, they changed four ships by updates, open transactions, sessions, undos, indexes, copies and alternatives. The group then scanned its objects and every commit's changes for a marker, and found only the case above.
- **Commands and pages.** 26 commands and 13 addresses of the pages showed no marker. Python got the same denials.
- **Hot objects.** Commits changed hot objects of two areas for 10 s, while a group's threads shared a small cache with denied reads. No other call failed.
- **A withdrawal,** with snapshots, views, watches, locks, a claim and two sessions open. Later reads and commits were denied, the other area's work went on, and the edits could be saved once the forbidden one was discarded. An `asOf` view that was already open kept what it had read.
- **A group's site node,** 60 ms away. Another group could not use it, and its own credentials read nothing more. A withdrawal under load erased its disk and the cache file, also that of a laptop which was closed at the time.
- **Rights** survived a restore and a take-over. A withdrawal while the link to the second site was cut warned that it might be undone, and was.

## Not tried

A firm's own certificate authority, `area copy`, `import --area`, an area that outgrows a shard, offline edits, and the speed of unrestricted clients. Nor was a group that forges index nodes to mislead the firm's tools, which the manual leaves to review.
