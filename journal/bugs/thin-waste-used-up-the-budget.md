# Thinly spread waste used up a full node's budget

**Found by** a model review, which [measured it on a small store](../decisions/no-growth.md#the-budget-on-a-large-store).

**How it showed.** Replaced index nodes count against the budget for deletions until their file is rewritten. That took 2% of waste in one file, which is 15 GB on a node of 750 if the deletions are spread evenly. The budget is 1 GiB at most.

**Fix.** A full node tolerates only about a quarter of the budget as replaced versions. Beyond that it rewrites the file with the largest share of waste, however small.

**Cost.** On a large full store that may copy a thousand bytes for each one freed, and deletions are refused while they outrun it. It ends when the disk has room.

**Test.** `FullFolderTest.aFullDiskClearsWasteHoweverThinlyItIsSpread` failed before. It has 1% of waste and a budget scaled to match. No store of 100 GB was run.
