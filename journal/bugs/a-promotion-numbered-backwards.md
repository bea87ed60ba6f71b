# A promotion numbered backwards

**Fixed.** Found by reading, as what [the restore's leap](../decisions/a-restore-leaps-past-take-overs.md) had left.

**How it showed.** A standby was restored. Other restores were promoted and used, and the standby then replaced them. Its commit numbers were trillions lower, so a follower's position was ahead of the database and not refused as too old.

**Cause.** The numbers leapt once, in the restore, past what was known then.

**The fix.** `promote` leaps again if the rehearsal is not a whole leap past every promoted restore that the folders note, or not past every node that it reaches (`Siblings.leapIfBehind`). It is the restore's own `SkipTo`, and the ledger takes its end for the end of the restore. So the numbers between are too old, as after any restore.

It comes before any node is retired, so a rehearsal that cannot leap is refused with nothing done. It also comes before the note in the folder, so the next restore goes past the new number even if this command is killed. If the rehearsal had commits of its own, the ledger remembers that as a change, and a second run still needs `--keep-changes`.

| option | why not |
|---|---|
| Leap as part of the last step | Atomic, but a rehearsal in the format of 0.7.0 would refuse only after the original was retired |
| Log it as a take-over, which keeps the history on both sides | Clients would hear of lost commits, and the numbers between would be "lost" and not too old |
| Always leap | Every promotion would cost the history of kept trials, and use up the range twice as fast |
| Refuse, and have the operator restore again | Hours, in a disaster |

**Wrong guesses.** That any `SkipTo` may serve in a rehearsal. An old test caught that: a run of `restore` that another has overtaken must change nothing, so the request says what it is for. And that a gap with no commit after it needed more work in the history, which is why this was put off. Reads, baselines, the log, backups, a restart and the refill of a wiped node all worked on the first try.

**The price.** Only when it leaps: the commits of a rehearsal that is promoted with `--keep-changes` stay in force, but leave the history. Baselines stay. A rehearsal that needs the leap must have finished its upgrade.

## The other numbers

- **Claims** skip with the commits, and **grants' serials** rise with them.
- **Baselines' serials** [rise at a take-over](a-baseline-got-a-lost-serial.md). They begin again in a restore, but are only ever compared within one database.
- **Shard numbers still repeat,** though their [ids no longer do](a-reopened-shard-repeated-ids.md). They are places in a list, of 8,192 at most. A restore or take-over cannot know how many the lost history opened, and 500 areas open 500 in moments. A leap past that would use up the range in 16 restores, and each skipped number would be a real, empty shard on three nodes.
  What rests on them is covered otherwise. An edit records its objects' areas, and an older one goes by the commit at which the shard was opened, which this fix keeps in order. A shard that is opened again begins at a random page among 8 × 10⁹, so ids repeat with a chance of about one in 4,000 if it and its namesake each hand out a million pages.
  Opening every shard that a *reached* node has would make that exact for planned moves. It would also make a promotion wait for a node that is down, since a new shard needs all its replicas.

**What is left.** A standby that 0.7.0 restored keeps its short leap if no folder and no node knows of a higher number, though its lost original may have had a take-over.

**Tests.** The three `aStandby...` tests of `PromotionGapsTest`.
