# A thin feed

This still holds. [The figures](../measurements/the-commit-path-on-twelve-nodes.md) are in a page of their own.

## The problem

Every node follows every commit of the cluster, in its core and again in each gateway. That cost about 10 µs a node, which at 120,000 commits a second is more than a thread has.
A local profile of `peak-b` on six nodes agreed: 8.1% of 800 µs, or 11 µs a node with one gateway. No line was slow. Nearly all of it was cache misses, in tables that mostly answered "nothing".

| part, by a local profile of four nodes at 4,000 a second | share of the servers' CPU |
|---|---|
| A gateway's look-ups of holders, in three hash tables for each id | 1.6% |
| The commit's record | 0.7% |
| Weighing the writes again, only to size a mailbox | 0.5% |
| Looking for values of shared pages | 0.6% |
| Decoding the entry | 0.5% |
| Clients' outcomes | 0.5% |
| Change logs, in the core and the gateway; and the heat of what is held | 0.6%; 0.3% |

## What changed

- **A filter of held pages** stands before a gateway's tables. It has a bit for each page and a word for each 64 neighbours, and starts at 8 KB. A commit that misses it costs one load for each id.
- **The core has no change log.** Only a new leader and the repair of damaged pages read it. Both now read the decisions that the feed keeps anyway, until their shards are checkpointed. That also frees 28 MB on each node.
- **Neighbouring pages have neighbouring buckets** in the change log, so a read set's probes share cache lines.
- **A change says how old the one before it is.** Every walk used to end by loading a change from long ago, in a ring of up to 200 MB, only to find it too old.
- The mailbox is sized by the weight that the decision carries.

| option for the holders | verdict |
|---|---|
| A flat table of 8 MB with up to three seats a page, as in the first prototype | One miss for every id, held or not, and marks for stale and shared cells. Not built |
| A filter with counters | Sweeping closed sessions would have to count each entry down. A wrong count would hide a holder. Not built |
| Bits that are only ever set, and a new filter once it has grown by half | Chosen. It can err only towards "held" |

A rebuild goes segment by segment, while both filters take what is new. Noting pages only where tracking begins would have lost one: a whole page of which a part is forgotten moves to another segment, which the rebuild may have passed. So the two setters note them.

## What it costs

A new leader knows the changes back to the last settled decision, and at most 512 KB of the log. It refuses a commit whose gateway was further behind as `TOO_OLD`, and the client runs it again. It used to know a million changes.

## The check that came first

`InvalidationCheck` compares what gateways tell sessions with every acknowledged commit. With one invalidation in 997 dropped on purpose, it failed 6 seeds of 40, each at the answer that lacked the change. Without it, the oracle failed 5 of those, up to 24 simulated seconds into the run and by a later symptom.

## Not done

**Every node still stores a record of every commit,** at about 0.7 µs. One record for each entry would change the history's format, its three queries and its repair, while older nodes fetch from newer ones.
