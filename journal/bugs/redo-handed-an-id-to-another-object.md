# A redo handed an id to another object

Found by an independent model tester. An edit made hangers at frames 10 and 20, and a later one strengthened the second. After a colleague changed the frames to 20 and 30, the redo strengthened that at 30, and this was saved.
A model review found the same for a list element that is replaced in its place. The opposite was a known issue: a body that lost one obstacle lost all its ids.

**Cause.** [Ids went by position](../decisions/ids-through-a-redo.md) if the body's sources recurred. Members that `find` gave and look-ups were no sources, further sources were allowed, and a source's value mattered only if a list had shifted.

**Fix.** Counting more sources would leave a body that filters by value. So the guessing from sources is gone, with its look into the history, and two rules are left.
A body that is told exactly the same keeps its ids by position. Otherwise an object is known by the fields in which the body's objects of its type differ (`Counterparts`), and fields that all share may change.
The earlier entry argued that a lost source can never be forgiven. It overlooked that legs which keep their positions and change together differ in value from copies that shift.

One guess stays, since the manual promised it: the last key of an index may differ, for a body that numbers its objects from it. A body that takes that key for something else keeps its ids by position too.
The first version hashed a sum's parts, and `SessionPropertyTest` found a redo that lost its ids with the total unchanged.

**A second independent model tester** found two faults in that. Hangers that differ only in a serial number kept their ids, though their frames, as keys, root names or neighbours in a list, had shifted. Such places now count as fields.
And a body that made two tables lost their ids with nothing changed, since their empty nodes are all alike. Objects that are unchanged position by position now keep theirs.
What an object stands for is still invisible if it is stored only in a parallel list, or nowhere.

**Cost.** More redos are refused, where a later edit holds the reference: a route that takes other tags *and* meets another obstacle, or reads its last tag from an object or a table, and a copy whose original has changed. Each has the calls and the values of a case that was wrong.
Each edit hashes what its body reads.

**Test.** `RedoIdsTest`.
