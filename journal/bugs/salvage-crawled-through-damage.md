# Salvage crawled where a store file and a history file were both damaged

**Found by** an independent model tester. [Letting the history stand in](salvage-ignored-copies-of-other-ages.md) caused it, and no release had it.

**How it showed.** With one file of each kind cut short, salvage of 40 MB took about a minute for each extent of the store file.

**Cause.** A damaged range is halved to find what is sound. Any failure of the history was taken for one block's, so each of an extent's 262,144 ids was tried, with a search of every history file.

**Fix.** A damaged section of a history file says up to which id it reaches. `ShardChanges` remembers that, and a page within it is given up whole. The same folder now takes 4 s.

**Test.** `ShardRebuildTest.whatAFileWithoutItsIndexHidesIsNotTriedIdById`, which counts the reads. **Cost.** None.
