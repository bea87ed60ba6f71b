# A commit that was larger than the share took later commits along

**Found by** the model that fixed [a mass deletion](a-mass-deletion-took-later-history-with-it.md), as what that left.

**How it showed.** The commits between such a commit and the next checkpoint could not be read or undone, though they took almost no room.

**Cause.** They were in its span, and a span went whole.

**Fix.** `ShrinkageWeigher` also notes a span's last heavy commit. If the span has over half of the share, the node asks for the horizon to rise only to that commit. It then copies the later commits into a patch, from its own files and with the fetch that fills holes, and drops the span (`HeavySpans`).

Holding later commits back until the checkpoint begins was rejected: a deletion's weight is known only after a look at the store, and writes would wait for the checkpoint under way.

**Wrong guess.** Only an object's first write in a span was weighed, since only that replaces what the store has. On one node of three the large value was the object's second, and that node kept the whole span.

**Cost.** The tail is written twice. Each write is noted with its commit's number until it is weighed, a tenth of a second later. That was not measured.

**Left.** The heavy commit is not stored. If most replicas restart in the few seconds before the tail is copied, or have no room for it for a minute, it goes with its span as any part's later commits do.

**Test.** `HeavyCommitTest`, on one node and on three.
