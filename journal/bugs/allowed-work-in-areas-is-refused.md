# Three kinds of allowed work in areas are still refused

**Found by** independent model testers. The first two are open, and `WorkInAreasTest` expects them to fail.

**An edit or open transaction that is not ambiguous.** An object's id says its area, and the program gets it at once. Two bodies can be alike up to there: both read a shared pipe and create one.
If the first then ends, the object belongs outside, and if the second changes the pipe, inside. No choice is right for both. `update` runs again, but an edit's body is promised to run once, and an open transaction cannot.
Giving the object another id afterwards would leave the program with a wrong one. Putting it in the area that was read would leak an estimate. So it is refused, with nothing lost.

**An edit now runs once more,** as an update does, and only where it used to throw. Its body must bear that anyway, for a redo. The price is that a body which hands ids out by a side effect also hands out the first run's, which name nothing. The test is `editsObjectsGoToTheAreaThatItChangesWhateverItDidFirst`.
An open transaction stays refused: the two bodies above show that no choice is right. Guessing the other way round would pass the tester's program and refuse the commonest body, which reads a ship, creates a part and stores the ship.

**A group's deletion beside a foreign key from outside.** Only the firm's index knows which members it uses, and the group may not read that. Skipping it would leave dangling references.
A fix needs a count of such uses in the table's own area, which every client that writes the key must keep. That is a new format of tables, behind `oldest-client`, and was not built.
Dropping the firm's table does not help, since it does not know which tables list it.
A second look, also on paper, found that such a count fails too: a group that may only read a catalogue adds uses of it, and could not write the count. A second index of the firm's table that lies in the area would be kept by every release, but the group could damage it, and would see the keys of other ships.
What is left is a check by the gateway, with the firm's rights. It would have to read table definitions and index nodes, of which nodes know nothing today. That was not built.

**A ship whose catalogue has been copied.** The copy's journal knows which page became which, and is deleted when the copy ends. A fix must keep that, or copy both in one run. [The first has been built since](a-copied-ship-duplicated-its-catalogue.md).
Refusing a `--share` that the ship does not lead to would also refuse a ship that uses no article yet.
