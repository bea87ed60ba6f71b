# The record check

An independent model tester recorded what clients sent and got back while nodes failed, and held the record against the promises.
On commit `2bd1eae6` it found no lost commit and no wrong answer. Each run was made once, and none was repeated to make it pass.
They ran four at a time on one shared machine, so they say little about speed.

## Method

Unchanged nodes ran as separate processes, with TLS, behind proxies. Four client processes (15 connections, some with a cache file, a tiny
cache or a 3 s timeout) wrote down every attempt, each value read or written, and each answer. A checker that shares no code with Keelson
replayed the commit log and placed every read in it. Each run ended by killing all nodes and reading everything back.

The load and checker are earlier testers'. The checker used to excuse a nested `read` that was newer than the discarded attempt around it, and no longer does.
It caught all 27 errors that were planted, one at a time, in these records (26 in seed 401's and one in seed 407's), that one among them.

## Results

| seed | nodes | faults | commits | result |
|---|---|---|---|---|
| 401 | 3 | 15: kill, restart, freezes, cuts, lost replies, all killed, wiped and rolled-back disks, a wrong clock, clients killed and cut off | 19,581 | passed |
| 402 | 1 to 4 to 3 | 7: growth and a drain amid kills, cuts and a freeze; wiped and rolled-back disks | 12,616 | passed |
| 403 | 4 to 5 | 11: add, replace, two killed, one-way cuts, a wiped and a small disk, a frozen client | 17,911 | passed |
| 404 | 5 | 12: an outage of over 14 s, two killed, floods of 3,000 calls, damaged history, wrong clocks, lost replies, clients killed and cut off | 13,736 | passed |
| 405 | 3 | 7: every disk replaced in turn, replace, roll-back, kill, a small disk, lost replies, a frozen client | 17,388 | passed |
| 406 | 4 | 4: all disks made small twice, all killed, a wiped disk | 8,772 | passed; old history went once the disks were small, as documented |
| 407 | 3 | 8: two outages, kills, cuts, a freeze, replace; one clock an hour ahead; restless threading | 9,896 | passed |

In all: 167,358 calls and 99,900 commits, of which 5,759 had a nested read, 1,291 changed a root in an open `begin`, and 827 rewrote objects of over 128 KiB.
There were also 398 discarded attempts with a nested read, 6 commits in doubt (all resolved rightly), 2,476 calls of `undo`, 1,316 look-ups by time,
198,204 changes told to watches, 639 claims and 5,879 checks of a held lock. Every run had deferred commits.
A seed fixes the choice of faults, but not the load or the timing.

**Power cuts** passed: all 12 scenes once, in three groups (seeds 911 to 913), with only the range of ports changed. 76 cuts, 26,334 commits
(89 in doubt); 30,503 objects and 1,890 past commits compared.

**`torture --faults all --nodes 5 --seconds 200`** passed (seed 615865): 209,043 transactions, 25 faults and a restore, 0 commits lost, 0 violations.
It gave a longest pause of 1,411 ms; beside that were up to 2.6 s under overlapping faults, and 7.2 s when all nodes were killed.

## Before the final commit

Three trial runs on `637e838a` and `10bab69b` passed the checker. The record of one showed a bug that the checker does not look for:
with all links between nodes 300 ms late, no call succeeded, and workstations in contact lost their locks. `57b78b15` fixed it.
A program that shows it fails on `10bab69b`, and passes on `2bd1eae6` at 300 and 600 ms.

## Promises

**Checked:** B1 to B5, B8; C1 to C3, C5 to C10, C12 to C15, C29, C30, C35, C36; locks and claims (C16 to C19, C22, and C23 for seconds only);
history and times (C38 to C44); undo (C46); snapshots of up to two minutes (C47); L1 to L4, L9, L23, L32; O17.

**Checked in part:** hot objects and retries (B6, B7, C28) with 15 connections, not thousands; C4 and C11 only through what reads returned;
L11, L13, L26, L35, L36, L38; O18 without five minutes of silence; O19, O22, O25. Backup, restore and salvage were left to the power cuts and torture.
After a disk has been made small, the checker excuses lost history for the rest of that run (seeds 403 and 405 lost none).
After all clocks have been wrong, it excuses refused and inexact times, but not an answer that changes (seed 404).
It excuses a lapsed lock during most faults of several nodes, but here only the five holders that were frozen or cut off lost one.

**Not checked:** limits and memory bounds (C21, C26, C33, L39 to L44); C20, C24, C25; C27, C31, C32, C34, C37, C45; typed values and older tools (L14 to L22);
nested reads in edits, and exceptions thrown after one; access and revocation (O10 to O15); zones; import and export; upgrades; slow links under load, outside torture;
anything that takes hours; real machines and disks; and every promise not named above.

## An earlier check

One on `5c2149c1` (144,670 commits, 72 faults) passed too, after four of its five trial runs had failed the checker and the checker had been corrected.
One correction excused [a real bug](../bugs/nested-read-saw-another-state.md), which is now fixed.
