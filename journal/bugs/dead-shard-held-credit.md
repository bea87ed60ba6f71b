# Commits to a dead shard held up large commits to sound ones

**Found by** an independent model tester, in the unreleased [fix for overload](a-full-link-let-nothing-through.md).

**How it showed.** With two of five nodes dead, eight workstations kept saving 600 KB to a shard without a majority. A save of 200 KB to a sound shard then timed out after 10 s.

**Cause.** A replica granted no more credit while more was held than it had lately staged. Each doomed commit held the survivor's for seconds, although all of its bytes had arrived.

**Fix.** Only bytes that are on their way to this node's disk count: not those that are durable, nor those of a commit that has sent nothing for 200 ms. The longest such save now takes 0.1 s.

**Test.** `StuckCreditTest`.

**Larger commits** still [filled the node's 16 MiB of credit](doomed-commits-filled-the-credit.md).
