# A restored database serves nobody until it is promoted

At `29d122c` a program that started with one address, at which a restore was being rehearsed, committed to the rehearsal: 10 of 10
acknowledged commits were missing from the real cluster. The client judged by majorities of the addresses that it knew, and one of one is a
majority. Only the chosen options were built; the others were reasoned about.

## Who decides

| option | why not |
|---|---|
| Refuse a restored database if the cache file holds another | Protects no program without a cache file, and after a real restore someone must visit each workstation |
| Count the original's addresses, kept in the backup | A rehearsal of a one-node cluster, or one at all the addresses, looks exactly like the real thing |
| Ask the original whether it is alive | One that is cut off or stopped for an hour looks lost |
| A `--rehearsal` flag on `restore` | Forgetting it loses commits. Forgetting the opposite flag only costs time, and the error names the cure |
| Leave the restore unfinished until promotion | Needs no new state, but an unfinished restore keeps no history, so less could be rehearsed |

No rule in the client can work, since the two cases differ only in what the operator means. So the ledger holds that: a restore marks the database
as a rehearsal, and `keelson promote` clears the mark. Gateways enforce it when a session opens, and the client's guesses about rehearsals are gone.

A session says which kind it wants, and gets no other. That holds both ways, so a trial with a mistyped address cannot reach the live database. It also
holds for admins. The first design let every admin in, but then a nightly backup would copy the rehearsal, and a revocation would be lost in it.
A rehearsal's client ignores its cache file, or a later run would read the rehearsal's objects offline.

A rehearsal takes writes, since trying a tool means saving. Promotion then needs `--keep-changes`. It forgets all clients, as the start of a restore does, so
a trial commit that is still on its way is refused.

The ledger also keeps the name of the backup. A repeated `restore` used to compare roots, which two backups of one database usually share, and
only while the restore was unfinished. It now succeeds exactly if that backup was loaded and nothing has been committed since.

## Numbers

**The size of the leap is replaced** by [a leap past take-overs](a-restore-leaps-past-take-overs.md). The rest holds.

A restore skipped a billion commit numbers, but only before its last commit. The objects had been loaded by then, as versions 2, 3 and so on, which the
original had used for other values. It now skips before the first object. Claim numbers skip with it.

Two restores of one backup had the same fault between them: both went on from the same number.

| option | why not |
|---|---|
| Keep each object's original version | Backups do not hold it |
| Skip by the time since the backup | Rests on a clock. At 10,000 numbers a second, a backup of a year ago takes over half of the 2^39 that may be skipped |
| Count the restores | Nothing is sure to survive from one restore to the next but the backup |

So the skip has a random part, as page numbers do: up to a sixteenth of what is left, at first 34 billion. Two restores of one backup that each go on for 10 million
commits overlap with a chance of 0.06%. The numbers last for about 90 restores of restores.
