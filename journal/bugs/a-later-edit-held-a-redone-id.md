# A later edit held an id that a redo gave another meaning (an attempt, undone)

**Found by** independent model testers, who broke [each](redo-handed-an-id-to-another-object.md) [earlier](a-redo-went-by-a-serial-number.md) [fix](a-redo-went-by-a-catalogue-reference.md). After a redo, the edit for the hanger at frame 20 was saved on that at 30. Those fixes also kept fewer ids than 0.5.0 promised.

**Cause.** One rule answered two questions: which id an object gets, and whether a later edit may rely on it. What an object stands for can be in the program alone, so no look at its fields answers the second.

**The attempt** (`c766899f`). Ids went by the rule of 0.5.0 again, and a kept id counted as doubtful. If later edits rested on one, the redo was also tried with new ids. An edit that then failed, or made other changes, held the old id, and the user had to accept a clash.
A new edit that held such an id was refused until the next display.

| option | why not |
|---|---|
| Count an id as looked up if the edit read it somewhere | An edit may read all the hangers, and pick one by the id that it holds |
| Redo, and make the save clash | The old edits are gone before the user chooses, and files would have to store the doubt |
| Trust an object if both runs wrote the same | Numbered hangers are the same when only the program has their frames |

**An independent model tester broke it** in plain use. The code before had none of these but the bracket. A second attempt (`f4cb7e77`, `08f0e15e`) closed some, each by a mechanism of its own.

| find | second attempt |
|---|---|
| A merge, a save's body or a removal from a set reached the wrong hanger | Closed, unless the save read a leaf with that id |
| Any query of a table, or any display, ended the guard | Closed, but a display of the hangers still ends it |
| A bracket on a doubtful hanger was not doubtful | Closed, as were shifted serial numbers |
| A new edit read all the hangers, and picked the wrong one by a held id | Open: its body runs only once |
| Edits that held no id were refused if they followed the order of ids, or stored a random value | Closed for sets, maps and the order of creation. Open for lists and random values |
| Creating one pipe and changing it by its `Ref` made a redo throw, which 0.5.0 allows | Open by design |

**Why it was undone.** The wrong guess was that the uses of a live id can be guarded. Every way of using one needs a guard, and a held id equals one that was just looked up. An id that dies needs no guard.

**Kept.** The keys of a set count as uses. A redo is refused if a later edit removes a lost id from a set, and a [taken id](a-merge-or-a-save-used-a-taken-id.md) cannot be removed.

**Open again.** A held id can reach something else if it is the only object of its type, if serial numbers shift, or if only the program knows what it stands for. Changed siblings lose the ids that 0.5.0 promised them.

**Tests.** `HeldIdsTest` has the tester's cases. Three of its tests, and one of `RedoIdsTest`, are expected to fail.

A later review showed that [no rule ends both](no-rule-for-ids-suits-every-body.md).
