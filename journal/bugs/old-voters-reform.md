# Old voters re-formed beside the present ones (K38)

**Found by** an independent model tester.

**How it showed.** Three nodes grew to seven. After a power loss the first three came back on disks from before the growth, elected a leader and committed on old data. Two empty disks and one node
that had missed the growth did the same.

**Cause.** A group re-forms with "every voter", by the candidate's own list. The disks that were a minority of today's voters were all of an old list. The random jump in the term then made their log look the newest.

**The model** now changes its voters, and bounds the damage by the list that was last committed. With the old rule it loses a commit in growing from 1 to 3 and from 3 to 5. It also confirmed a smaller hole:
a third voter was committed by one of the first two, and the other could re-form with that one's wiped disk. With the fix these are safe:

| voters, as masks | campaigns | restarts | states |
|---|---|---|---|
| 1, 3, 7 | 2 | 1 | 902,197 |
| 3, 7 | 2 | 2 | 1,233,980 |
| 7, 15 | 1 | 2 | 508,073 |
| 7, 15, 11 | 1 | 1 | 621,399 |
| 7, 15, 31 | 1 | 1 | 3,073,509 |

**Fix.**

- Changes of the voters are counted. A log with fewer than are known to be committed is outdated, whatever its terms, and is neither voted for nor followed.
- A node knows that count from a note beside its settings, which outlives its data folder. So old disks elect nobody even when they are alone.
- It also learns it from any node that it hears. A restarted node listens for a second before it stands, and a restarted candidate calls every member. A group that has already re-formed steps down, lends its votes to the present one, and halts as diverged.
- A majority of empty disks elects nobody, unless the database is new or an operator vouches for the candidate.
- A new voter is committed by a majority of the old voters too.

**What cannot be closed.** If whole machines go back, notes and all, and no other node reaches them, every byte that they can see is that of a cluster which never grew and has lost power. That cluster must re-form.
They take commits until the first later node calls.

**Wrong guesses.** Refusing empty voters is not enough: an old disk is not empty. Comparing epochs shows that two histories differ, but not which is right.

The first version of the last rule asked for old voters that count. If one of two restarted just then, it could never be admitted, and commits stopped for good. The simulation found that.
Holding the entry is enough. The table is from before that change, and the test's smaller searches cover it.

An independent model tester then found that `vouch` lowered the note to the checkpoint's count, and not the log's. Just after growing to three, a leader that was vouched for waited for an absent old voter for good.

**Tests.** `OldVotersTest`, and `RejoiningTest` for the model.

**Cost.** A restart of all nodes takes up to a second longer. When most disks are lost the survivor waits for `vouch`, where it used to go on in silence. A new kind of log entry, a field in the ledger's image, and a byte in four messages.
