# Two open bugs of old sets without `@Unordered`

**What this left open is closed by [a stated limit](small-faults-of-the-codec.md).**

Both were found by [model reviews of the codec](../decisions/typed-rule.md). Neither loses data, and the mark ends both. `UnmarkedOldSetsTest` expects each to fail.

**A write that only copies an old map is refused.** An array of 0.4.0 may be another tool's list, so a write must not shuffle it. The write could be put back into the stored order instead.
That was not built: it would also undo an order that the program meant, and `ListsAndSetsTest` requires the refusal,
also of this very write (`aRecordThatRebuildsAnotherDoesNotShuffleIt`). Both tests cannot pass unless maps and sets get different rules.

**Very many old sets run a write out of memory.** An object with 70,000 sets of three was rewritten in a heap of 56 MB with the mark, and needed 80 MB without it.
Smaller heaps ran out while the value was encoded or read back. The difference is the entry that each set instance has in `GapTable`, which guards its order wherever it is passed on. No fix was tried.
