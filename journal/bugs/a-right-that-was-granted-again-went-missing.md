# A right that was granted again went missing

**Fixed.** An independent model tester found both ways. They came with [the fix that makes withdrawals last](a-restore-or-take-over-revived-a-right.md).

**How it showed.** A right was taken away and granted again. A standby that was promoted later lacked it. And if the second grant was made without the cluster's folder, every later restore and take-over took it away again.

**Cause.** A withdrawal travelled in notes and to rehearsals, and nothing said what had come after it. A grant takes no commit, so commit numbers cannot order the two.

**The fix.** A grant records when it was last raised: a *serial* above the area's earlier ones and above the newest commit. Commit numbers leap at every restore and take-over, so serials rise through those too.

- A note names the last serial that it applies to. A later grant stands, whoever made it, and a backup keeps the serials.
- `area grant` passes a renewed grant on to rehearsals, and `promote` asks the original's leader. Either gives back only what the backup had, and only if the original has raised it since (`Areas.grantsAgain`).

Each of these guards against a leak that the first design on paper had:

| rule | without it |
|---|---|
| Lowering a right keeps its serial | A right that a restore had lowered to reading escaped the note that ended it |
| A rehearsal makes no serials, and takes its original's | Its own are trillions higher, so a second withdrawal that the standby missed would not apply |
| A note goes by the newest commit too, not only by the area's last serial | A withdrawal in a restore of an early backup would miss the grants of a later one |
| A leader's word goes before any note, and no other survivor gives a right back | Those may be behind a second withdrawal |
| The notes in the rehearsal's own folder count | `promote` would undo what the operator withdrew there alone |

| option | why not |
|---|---|
| Note the commit number, and compare it with the backup's | No new format, but an idle database gives a tie, and a tie is a guess |
| Make a commit for each withdrawal | `promote` would then find commits that the backup lacks, and a standby would be unfit |
| Note the time of day | Clocks decide nothing that is correct |

**The price.** Two fields in the areas. A backup of a database with such a grant has format 6, which 0.7.0 cannot read. Grants have no serials before `upgrade finish`, which [stays so](a-grant-from-before-the-upgrade-went-missing.md).

**If the standby missed the second grant and the original is lost,** the right at first stayed away. That was known by reading, and `grantThatTheStandbyMissedOutlastsTheOriginalAsFarAsItStillStood` showed it.
The folder now notes such a grant with its serial, and `promote` goes by that where no leader of the original answers. The standby then has what a new restore of its backup would have.
Taking the folder's last line for the truth would have been shorter, but undoes a withdrawal that reached the standby and no folder. So a note counts only if its serial is above all that the standby has heard of in that area (`notedGrantUndoesNoLaterWithdrawal`).

**What is left.** The right stays away, which is the safe side, if the grant was made without the folder, or if the standby heard of a later grant in that area. It comes back, as in any restore, if a second withdrawal was made without the folder and no survivor knows of it. `area grant` says so when it is run that way.

**Tests.** In `LastingWithdrawalsTest`, from `standbyHasARightThatWasGrantedAgain` to `takeOverLeavesAGrantThatCameAfterTheNote`. Two of the eight guard against the leaks above, and pass without the fix too.
