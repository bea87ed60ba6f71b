# The record check

An independent model tester recorded what clients sent and got back while nodes failed, and held the record against the promises.
On commit `5c2149c1` it found no lost commit and no wrong answer. Each run was made once, and none was repeated to make it pass.
All ran on one busy machine, so they say little about speed.

## Method

Unchanged nodes ran as separate processes, with TLS, behind proxies. Four client processes (15 connections, some with a cache file, a tiny
cache or a 3 s timeout) wrote down every attempt, each value read or written, and each answer. A checker that shares no code with Keelson
replayed the commit log and placed every read in it. Each run ended by killing all nodes and reading everything back.

The load and checker are an earlier tester's, extended for the known bugs: nested reads, roots in a `begin` of up to 15 s, commits of 135 kB
to 6 MB, repeated overwrites, a display shared by three threads, and resolving a doubt at once. The checker caught all 26 errors that were
planted, one at a time, in the record of the first run below.

## Results on `5c2149c1`

| seed | nodes | faults | commits | result |
|---|---|---|---|---|
| 101 | 3 | 15: kill, restart, freeze, cuts, lost replies, all killed, wiped and rolled-back disks, a wrong clock, clients killed and cut off | 13,510 | passed |
| 102 | 1 to 4 to 1 | 10: growth and drains amid cuts and freezes, wiped and rolled-back disks, a kill | 22,102 | passed |
| 103 | 4 to 5 to 4 | 13: add, drain, replace, two killed, one-way cuts, a wiped and a small disk, frozen clients | 20,315 | passed |
| 104 | 5 | 14: outages of 14 s or more, two killed, floods of 3,000 calls, damaged history, wrong clocks, lost replies, clients killed and cut off | 15,728 | passed |
| 105 | 3 | 7: every disk replaced in turn, replace, roll-back, kill, a small disk, lost replies, a frozen client | 33,151 | passed |
| 106 | 3 | 8: every node replaced twice, kills, cuts, a freeze; one clock an hour ahead; restless threading | 23,151 | passed |
| 107 | 4 | 5: all disks made small twice, wiped disks, a kill | 16,713 | passed; old history went once the disks were small, as documented |

In all: 237,743 calls and 144,670 commits, of which 8,037 had a nested read, 1,506 changed a root in an open `begin`, and 1,112 rewrote objects of over 128 KiB.
There were also 17 commits in doubt (all resolved rightly), 3,307 calls of `undo`, 1,983 look-ups by time, 273,186 changes told to watches,
785 claims and 7,058 checks of a held lock. The nodes' counters showed deferred commits in every run, 71 to 250 on the busiest node.
A seed fixes the choice of faults, but not the load or the timing.

**Power cuts** passed: all 12 scenes once, in three groups (seeds 901 to 903), with only the range of ports changed. 59 cuts, 15,487 commits
(70 in doubt); 26,446 objects and 1,890 past commits compared.

**`torture --faults all --nodes 5 --seconds 200`** passed (seed 579932): 73,844 transactions, 18 faults and a restore, 0 commits lost, 0 violations.
It gave a longest pause of 1,088 ms; beside that were 3.7 s under overlapping disk faults, and 13.6 s when all nodes were killed.

## Earlier runs: four of five failed the checker

Five runs on `4f962775` (seeds 11 to 15, 53,388 commits, 46 faults) tried out the extended load. Seed 15 passed. The other four reported
the following, none of which was judged a bug. The load and checker were corrected before the runs above.

- 52 "mixed views" (seeds 11 to 13): the load had recorded both runs of a nested `read` that repeated as one.
- Two more (seeds 13 and 14): a nested `read` saw a newer state than the attempt around it, which was discarded and run again. That is now allowed,
  since the nested read is a transaction of its own, but only if the attempt is discarded and consistent without it. It happened twice on `5c2149c1`.
  The guide does not say that a discarded attempt can see this.
- Seed 12: `status` was not healthy while the cluster had two nodes, which is right. A change of a claim threw `InDoubtException`, which the guide now documents.

## Promises

**Checked:** B1 to B5, B8; C1 to C3, C5 to C10, C12 to C15, C29, C30, C35, C36; locks and claims (C16 to C19, C22, and C23 for seconds only);
history and times (C38 to C44); undo (C46); snapshots of up to two minutes (C47); L1 to L4, L9, L23, L32; O17 and O18.

**Checked in part:** hot objects and retries (B6, B7, C28) with 15 connections, not thousands; C4 and C11 only through what reads returned;
L11, L13, L26, L35, L36, L38; O19, O22, O25. Backup, restore and salvage were left to the power cuts and torture.
After a disk has been made small, the checker excuses lost history for the rest of that run (seeds 103 and 105 lost none).
After all clocks have been wrong, it excuses refused and inexact times, but not an answer that changes (seed 104).

**Not checked:** limits and memory bounds (C21, C26, C33, L39 to L44); C20, C24, C25; C27, C31, C32, C34, C37, C45; typed values and older tools (L14 to L22);
access and revocation (O10 to O15); zones; import and export; upgrades; slow links, outside torture; anything that takes hours; real machines and disks;
and every promise not named above.
