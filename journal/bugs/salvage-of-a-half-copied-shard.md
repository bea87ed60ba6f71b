# Salvage took a half-copied shard for a whole one

**Found by** an independent model tester. The fix of K84 caused it, and no release had it.

**How it showed.** A node of 0.3.0 stopped while it refilled an empty disk. Salvage of its folder, even with a whole one beside it, wrote 1,944 of 4,000 objects and named no loss.

**Cause.** 0.3.0 cut a shard out of its history's spans only when the copy had ended. A node of this release does that as it starts, and salvage did not.

**Fix.** Both use `Span.endAtCopy`.

**Test.** `StoppedShardsTest.aShardThatWasBeingCopiedIsNotWholeInTheSpansOfThatTime`.

**Cost.** None.
