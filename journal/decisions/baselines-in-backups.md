# Baselines in backups

**The problem.** A baseline is meant to last for decades, and was lost with its cluster. An export keeps its values, but not its ids.

## The file

A file has a stage for each commit that a baseline names, in ascending order, and then one for its own commit. Each is an increment on the one before.
One file for each baseline was rejected: a backup would no longer be one file that appears when it is whole.

An increment lists all baselines, and has stages only for those that its base lacks. One may name a commit from before the base, which the history need no longer have.
Its stage goes back in time: it has the old value of everything that changed up to the increment's own commit.

Parts start at different times, and share only a commit number. So the ledger notes the newest commit at which each baseline was confirmed. If that is before the backup's commit, every part has the baseline, or it has been dropped for good.
If the two are equal, a part may have missed it, and the next increment carries it again. Putting the list into the backup's name was rejected, since all parts would succeed and then not fit together.

## The restore

All parts wait at a baseline's stage. Any run then sets its roots and keeps the commit. A part that lacks the stage goes past it, and the baseline is left out.
That commit must not show the restore's own mark, yet a run that is killed there must go on.

| option | |
|---|---|
| Remove the mark, and start again after a kill | A missing mark also means that the restore has ended. The two cannot always be told apart |
| Keep it on a page that scans skip | Every check of an id, in the client and the server, would need an exception |
| Keep it in a temporary baseline | A second checkpoint for each baseline, and no longer one transaction |
| **Fold it into the name of a hidden root** | One filter in `roots()`. A client of 0.4.0 that reads such a commit by its number sees that root |

**What went wrong.** Nodes wrote no history during a restore. Restored baselines read correctly from memory, and were gone after a restart. Nodes now keep history from the first baseline on, so later stages are written twice.

`BackupBaselinesTest` holds scans, reads, roots and every pair's differences against plain maps.

## An independent model review of backups in parts

- An increment was accepted on any backup with its base's database and commit number. After a rollback of all disks, two histories have that number. A backup now lists the leaders' terms, and the base must lie in them.
- By reading, a worker that connected after such a rollback could save progress over batches that were lost. Progress is now saved through the run's own connection, which has seen each batch. `RolledBackDisksTest` rolls a restore back, but does not hit that window.
- `RecoveryTest` counted the mark and the token among a half-restored database's objects, and failed now and then. It now counts only the backup's.

## Left to do

- `salvage` carries no baselines. The simulation and the torture run restore none.
- Each stage scans every shard and opens its own connections, and each baseline waits for a checkpoint. Hundreds of baselines have not been timed.

## An independent model review of baselines

A resumed backup checked that the baseline which it had begun still existed, and pinned it a moment later. If it was dropped in between, the rest of its stage was skipped, and a restore kept the part under its name: 88 of 249 objects in a test.
By reading, a stage that goes back in time would also have left old values in the present. A stage that has begun is now finished, or else the backup starts again. A part fails there, and starts again on its next run.

Reading the stages, stops and loading found nothing else. `RestoreMark` and the file's reader were not read.
