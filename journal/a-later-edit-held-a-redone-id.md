# A later edit held an id that a redo gave another meaning

**Found by** independent model testers, who broke [each](redo-handed-an-id-to-another-object.md) [earlier](a-redo-went-by-a-serial-number.md) [fix](a-redo-went-by-a-catalogue-reference.md). After a redo, the edit for the hanger at frame 20 was saved on that at 30. Those fixes also kept fewer ids than 0.5.0 promised.

**Cause.** One rule answered two questions: which id an object gets, and whether a later edit may rely on it. What an object stands for can be in the program alone, so no look at its fields answers the second.

**Fix.** Ids go by the rule of 0.5.0 again, and `Counterparts`, `DocumentPaths` and `ParallelLists` are deleted. A kept id counts as doubtful (`DoubtfulIds`).
If later edits rest on one, the redo is also tried with new ids there. An edit that then fails, or makes other changes, holds the old id. The redo is refused, and `clashes()` lists a `Held id` clash that `keepMine` accepts (`HeldIds`).
A new edit that holds such an id is refused until the next display. Its body runs only once, so that check goes by what it read.

| option | why not |
|---|---|
| Count an id as looked up if the edit read it somewhere | An edit may read all the hangers, and pick one by the id that it holds |
| Redo, and make the save clash | The old edits are gone before the user chooses, and files would have to store the doubt |
| Trust an object if both runs wrote the same | Numbered hangers are the same when only the program has their frames |

**Left.**
- Tests of 0.5.0 demand that two kinds of unchanged object can be held without a question: the only one of its type, and one that is found at another position. The second is a guess where serial numbers shift and nothing stored says what they stand for. The library sees the same calls in both cases.
- After a display or a save, a `Ref` that the program kept names the object that got its id, as 0.5.0 promised. Nothing tells it from one that the user has just clicked.

**Cost.** A redo asks where 0.5.0 did not: whenever a later edit holds an object that changed or has siblings. A dependent body that stores the time, or ids in plain bytes, is asked about needlessly.
Such a redo runs its bodies three times. Edits no longer hash and parse what they read. Neither was timed.

**Tests.** `HeldIdsTest`, and `RedoIdsTest.aHangerIsKnownByAFrameThatOnlyTheApplicationKeeps`. `RedoModelTest` leaves out no case now, and `EntryClashTest` is that of 0.5.0 again.
Four tests that expected a deleted guess to pass an id silently now expect the refusal, and then take a way out. One that expected an id to be lost, against 0.5.0's promise, expects the later edit to be refused.
