# Areas in the simulation

`AreaWork` runs on the seeds 3, 19, 35 and so on, in a world of its own, so no other work has shifted.

## What it does

Two people of the firm and one of each of two groups read, update, edit, save, discard, watch, lock and claim, and restart with another `withArea`. Each has a cache file and a session file. An operator creates up to four areas, and grants and withdraws rights, also for `everyone`.
Nodes crash, freeze and are cut off, and workstations go offline. Six seeds in ten have a second site. Its link fails some seconds before the main site does, so a take-over loses grants, withdrawals and whole areas.

`AreaModel` knows only the operator's commands. Every value, root name, message and label carries the name of the area that it is meant for.

| check | where |
|---|---|
| No id, value, name or message of a hidden area is sent to a group | `AreaTap`, on every field of every answer |
| No commit lacks its right | The tap, and an audit of the log |
| A call is denied if the right is surely gone, and not if it is surely held | Each read, update, save, lock and claim |
| Each object lies in the area that it was meant for | A scan after each storm |
| A session opens, lists exactly its edits, discards them, and saves what is allowed | After each step, and each storm |
| A withdrawal ends locks and claims, clears the cache, and reaches watches | After each storm |
| A take-over leaves no more than the notes allow, and no less than was mirrored | After each take-over |

**My wrong guesses.** A session file must be reopened after a take-over, which the first run did not do. And the tap took a record of the log past commit 2^40 for an object, as the node itself had until that evening.

## What it found

- [A late grant left a new object in another ship](../bugs/a-late-grant-left-an-object-in-another-ship.md): fixed.
- [A group cannot save its edit of a lost area that is back](../bugs/a-hidden-area-shut-a-groups-file.md): open. Until it is fixed, the simulation does not demand that save of a group.

One lead is not traced. With the last fix below undone, seed 435 failed in another way: after a take-over, a group's file with edits of a granted area was not carried over, because it read an empty page of a withdrawn one. That looks like an edit's seal, so the present code may fail so too.

## Does it find faults?

On 0.7.0, with the notes of withdrawals left out, all of the first 24 seeds fail. In 16 a group is sent what it may not see, and in 8 it cannot open its session file.

Then each of these fixes was undone alone, by changing a line or two. The seeds are those of that build, and shift with any change.

| undone | fails as | failed | first seeds |
|---|---|---|---|
| [Locks and claims end with the right](../bugs/locks-and-claims-outlasted-a-withdrawal.md) | The firm cannot write | 12 of 16 | 19, 35, 51, 67 |
| [A watch tells of a denial](../bugs/a-watch-fell-silent-at-a-withdrawal.md) | A watch is stuck | 6 of 16 | 35, 51, 67, 83 |
| [A take-over repeats withdrawals](../bugs/a-restore-or-take-over-revived-a-right.md) | A right is back | 18 of 32 | 3, 19, 51, 67 |
| [A later grant outlasts a note](../bugs/a-right-that-was-granted-again-went-missing.md) | A right is missing | 3 of 32 | 115, 291, 339 |
| [A root in an edit counts as outside](../bugs/root-in-an-edit-leaked-its-object.md) | A group is sent the firm's object | 12 of 16 | 3, 35, 51, 67 |
| [A group gets its own roots](../bugs/a-group-saw-the-names-of-other-ships.md) | It is sent other ships' names | 8 of 8 | 3, 19, 35, 51 |
| A group reads the log past commit 2^40 | It is denied the log | 4 of 16 | 3, 19, 195, 211 |
| [A late grant](../bugs/a-late-grant-left-an-object-in-another-ship.md) | An object is in the wrong area | 2 of 32 | 163, 291 |

## Runs and cost

The 250 seeds that belong to the first 4,000 pass. They made 5,010 withdrawals, 231 take-overs that lost 105 ships, 1,058 offline edits and 3,591 saves, and 76,196 answers told of an area.
They took 150 and 231 s in two runs on four shared cores, so up to a minute is expected on 16 threads. That was not measured. An earlier form passed the seeds 1 to 300. Thousands have not been run.

## Not covered

- **Restores and promotions.** They live in `cli`, and need real folders and sockets. `LastingWithdrawalsTest`, `AreaPlacementTest` and `GroupSessionsTest` cover them.
- The commands' own code. `AreaOperator` makes the same calls, and keeps the notes in memory.
- Tables, indexes and sums in areas, undo, a group's site node, crashes of workstations, and older clients.
