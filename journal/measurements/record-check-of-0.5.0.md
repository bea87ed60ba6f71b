# The record check of 0.5.0

An independent model tester repeated [the record check](record-check.md) on `657de5c4` and `8526e103`. It found no lost commit and no wrong answer.
Each run was made once. They ran two at a time on a busy machine, so they say nothing about speed. Later commits were not checked.

## Results

| commit | nodes | faults | commits | result |
|---|---|---|---|---|
| `657de5c4` | 3 | 28 in 270 s: kills, restarts, freezes, cuts both ways and one way, lost replies, all killed, wiped and rolled-back disks, a wrong clock, a flood, clients killed, frozen and cut off | 20,415 | failed on 59 refused redos, and nothing else |
| `657de5c4` | 4 | 20 in 270 s: outages, split links, replacements, damaged history, kills, all killed, wiped disks, a wrong clock, lost replies, clients cut off | 18,554 | failed on 38 refused redos, and nothing else |
| `8526e103` | 3, with hot objects | 10 in 120 s: a small disk, all clocks wrong, kills, all killed, a freeze, a cut, lost replies, frozen clients | 19,358 | passed |
| `8526e103` | 3, one clock an hour ahead | 13 in 120 s: outages, kills, all killed, restarts, a freeze, cuts, wiped disks | 6,773 | passed |

In all: 148,449 calls and 65,100 commits. All 17 commits in doubt were resolved rightly.

**The two failures were the load's.** It called `redo(clashes())` and expected no exception. Since 0.5.0 a redo throws `ConflictException` if another clash has come since the list.
In all 97 cases the log shows that the named commit did replace the named object. Those runs did not record the lists, so the last two did, and listed again after each refusal.
None of their 1,693 refusals named a clash that was in the list.

**A redo on a hot object can be refused many times.** With one object changed about 20 times a second, a session was refused up to 78 times in a row. Without hot objects it was twice at most.
A person who reads each list would never get through. That follows from the rule, and `update` is the call for such an object.

**Undated commits.** There were 868, all in the last run and during a fault that hindered a node with a right clock. The 22 times that were refused there all lay among them.
The other runs had none, not even after all nodes were killed.

## The checker

It now takes undated commits. It excuses one only while all clocks are wrong, or while one is wrong and a fault hinders another node, its recovery included. It excuses a refused time between the dated commits around one.
Of 24 errors planted in the first record it caught 23. The other lengthened a lock that ended 1 s before the load did, so nothing came to contradict it. Planted in the middle of the run, it was caught.
The checks of undated commits had no planted error. After all clocks have been wrong, it still excuses refused and inexact times for the rest of that run, and after a small disk, lost history.

**Checked:** serializability and real-time order of every read and commit, durability, that failed attempts leave nothing, `resolve`, timeouts, no error while one node is away, locks, claims, snapshots,
history, times, undo of plain objects, watches, and an index under `update`.

**Not checked:** most of what is new in 0.5.0. That is editing sessions and undo on indexes, `Sum` and `RefSet`, `session.resolve()`, records of several versions, rolling upgrades, promotion, and the store at size.
Nor were nested reads, power cuts, backup and restore, access, limits, slow links, more than 15 connections, or real machines.

## A second reading

The same tester read the changes that had had no independent review. Only the change to `HeatTest` was tried by running it.

| change | finding |
|---|---|
| `LocalAdmin` and `Retirement` (`7d2362e5`, `0dd2fce6`) | None. A retired core takes no peer's message and makes no step, so it acknowledges nothing that its check did not see. A deferred commit has no number yet and is passed over, but it is not acknowledged either |
| First calls with the hello (`3fdf6062`) | None. A session sends a commit only after its welcome, so none goes early. A call leaves the link's queue once, and a node reads none before it has agreed on a version and admitted the caller. Only one version can be spoken today, so no real call has yet been held back for its version |
| Locks through uploads (`4bdb3444`) | No fault. A lock's holder now dials other nodes once a heartbeat has waited 0.75 s, where it took 2.5 s without a sign of the sequencer. Overloaded gateways may thus get handshakes from all holders at once. That was not measured |
| Salvage and restore tests (`04ddc765`) | The same assertions |
| The torture's clock (`e46de17b`) | As strict. Its nodes no longer read the machine's time of day. The record check's do |
| Undated commits and refused times (`9b7e3099`, `5ffe0a3b`) | Stricter. A refusal "before the first commit" is still excused by any spell of the simulated run |
| `HeatTest` (`130a27e1`) | Too loose. It exempted the reader's first answer, which is to the second attempt if the client dropped the first. It now exempts the first attempt, and passes with 40 seeds |
