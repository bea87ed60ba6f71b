# An alternative clashed over a sum after its merge was undone

**Found by** an independent model tester.

**Cause.** Its reads are then compared by value. The sum had its old total, but other bytes, since an undo leaves a note in it.

**Fix.** The digest of a sum that was read is that of its total. If that matches, the edit rests on the parts that the sum has now.

**Cost.** None in format. Edits of 0.5.0 still go by bytes.

**Test.** `BookkeepingTest.anAlternativeThatReadASumDoesNotClashWithTheUndoOfItsMerge`.
