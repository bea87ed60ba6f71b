# A shard's size counts replaced versions (an attempt, undone)

**This has since been [fixed](moves-misjudged-the-size-of-a-copy.md).**

**Found by** an independent model tester, who saw 357 MB reported for 22 MB of data. A drain was then told that no other node has room, although a copy would have fitted.

**Cause.** A replica reports what its runs take on disk, with the versions that merges have not dropped yet and those that the history keeps.

**The attempt.** Report the store's tally of live bytes, tried on a store of one shard. An edited shard then had the size of its objects.

**Why it was undone.** The tally takes the objects of a block to be equal in size, unless the disk is short of room. With two flags beside each drawing, and one of the flags edited, it gave 712 KB for 1 MB of drawings.
A size that is too large holds up a drain, and says why. One that is too small fills another node.

**A wrong guess.** The first two loads showed no error: their large objects probably had blocks of their own.

**What a fix needs.** Measuring the partly replaced blocks of a shard that finds no room, which costs a read for each, and a way for the leader to ask for that.

**Tests.** In `ShardSizeTest`, `anEditedShardHasTheSizeOfItsObjects` is expected to fail. `editsOfSmallObjectsDoNotHideTheirLargeNeighbours` fails with the attempt.
