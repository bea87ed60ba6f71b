# A revert is one transaction of undos that merge by field

**This holds,** but for how it finds conflicts and undone commits, which [a record of what a commit undoes](what-a-commit-undoes.md) replaced.

In a model's trial of 0.6.0, ten edits by a colleague blocked the undo of 10 commits in 100, and left 4,030 wrong weights. `keelson revert` runs the undos of an author's commits, newest first, and gives their records to the merge that editing sessions use. Sets, indexes, sums and roots go back as in any undo.

These were judged by reasoning. No other design was built.

| question | chosen | instead |
|---|---|---|
| One transaction, or one for each commit? | One. The dry run is then the same code, ended before its commit, and a crash leaves nothing half done | Several would have no limit of size. [An undo in parts](an-undo-in-parts.md) gave wrong results |
| A field that both changed | Nothing is stored, until the operator gives `--keep-conflicts` | Reverting the rest at once can break a rule between objects, such as a total, with nobody asked |
| A created object or an entry that has changed | Refused | Keeping the object while its entries go would hide it |

**A trap.** The script sets 20 and then 30, and a colleague sets 20. The second commit conflicts, and the first then finds its own value and would revert it. So a field that has conflicted once stays.

Values are compared, and not versions, as in an undo. An independent model tester showed what follows: a colleague who changes a field and sets it back to the script's value causes no conflict. Seeing that would take each object's versions, one round trip after another.

A sum remembers its last 1,000 undos, and beyond them the history's messages are searched. A revert's message names its span, and counts as an undo of every commit in it.

**The parts of a large undo count only together.** Only the last part names the commit as undone. So the others counted as the author's own commits, and a revert deleted 54 of the 70 objects that the author's undo had brought back. An independent model tester found it. Now all parts cancel with their commit, and any other span with a part is refused.

**From afar,** a revert of 100 commits of 80 parts took 155 s at 240 ms: five round trips to read each commit, and one to fetch its objects. Reading 32 commits at once made that 36 s, and fetching all objects together 13 to 14 s. The first figure is of 8,060 parts and the others of 1,209,000. [All commands' times](../measurements/the-daily-tools.md) are listed apart.

**It cannot run a record's checks.** A reverted field and a colleague's later one may together fail the constructor, and the object is then unreadable until `undo`. That is a known issue.

**The names of a save's edits** have a field of their own in the commit's record, which the simulation's audit checks. Before that, commit `2fabd62a` made them the message of a save that had none. It went in without a run of the simulation, whose checker knows each message, and a third of the seeds failed. It was taken out, since it also changes what a program of 0.6.0 reads.

**The object page searches by key** in the browser, since a node knows no types. That repeats the encoding of keys in `tables.js`, and `ObjectPagesTest` holds it against real indexes. Times are left to `keelson query`, since their spellings need Java's parsers.
