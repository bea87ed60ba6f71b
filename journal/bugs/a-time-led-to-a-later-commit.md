# A time led to a commit that was made after it

**Found by** the simulation, in a run of CI.

**How it showed.** The history had just been cut, and the time of commit 17 led to commit 18, the oldest that was left.

**Cause.** A span that absorbed a later one took over a shard that had arrived meanwhile, and dated that shard's first commit by its own opening. So the oldest commit seemed older than it was.
The client believed that age even where it had the commit's own record.

**Fix.** Such a shard is dated by the span's closing. A commit's record, where there is one, counts alone.

**Test.** `SpanTest.aShardThatArrivedLaterIsNotDatedFromTheSpansOpening`. The failing seed passes with the first change alone, on the commit where it failed.

**Cost.** None.
