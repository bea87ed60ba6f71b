# Writes in the sequencer's log

**This holds.** The bound of 1 MB [has been replaced](a-hiccup-stays-a-hiccup.md).

## The problem

An update took two durable rounds in sequence: its writes were staged, and then its decision was logged. With fsyncs spaced out to save CPU, the median update on one machine took 9 to 14 ms.
A hot object's changes go one after another, so the extra round also used up a third of their time.

## Options

| option | verdict |
|---|---|
| Stage and decide side by side, and call it committed when both are durable | Rejected on paper. A logged decision whose writes were lost must be undone, with all that was validated against it |
| Replicas acknowledge straight to the sequencer | Saves a hop, and no fsync. Not built |
| Stage beside the request, and let a voter acknowledge an entry only once it has the writes | One round, and the leader carries no values. It works only where the voters are the replicas, so a hot object would need a second mechanism. Not built |
| **Put the writes in the entry** | Kept. One mechanism serves both, and replaces previews |

## The two cases

Where the voters are the shard's replicas, committing the entry is the majority's fsync that promise 1 asks for. The log then drops the writes as it applies them. Otherwise its 32 MB would last
half a second at the peak, and a node that paused for longer would need a snapshot and lose its sessions. A node that gets such an entry late repairs from a peer, as if it had missed a stage.

Elsewhere every node pays for each byte, so only hot objects' writes go in, up to 1 MB a second. The log keeps them until their shards have checkpointed. The commit is visible at once, and the next writer can start.
It is acknowledged, and resolved, only when a majority of the shard's replicas hold its entry. We first meant to stage it as well. That is needless, since every node writes the log to its disk anyway.

We had noted that this would help only the smallest clusters, and be worth under a tenth. For CPU that was right. The gain is latency.

## What could have lost a write

Each of these was found on paper, and has a script in `LoggedWritesTest`.

| hazard | rule |
|---|---|
| A voter acknowledges an entry, falls behind, and a snapshot replaces its log | It first moves the writes of unapplied entries to its staging area |
| It applied the entry, got a snapshot, and crashed before a checkpoint | Recovery does the same for every entry that a logged snapshot replaces |
| A replica with a full disk cannot decline what comes in the log, and must not drop it | The sequencer has such commits staged while any replica reports that it is busy |
| A gateway dies, and `resolve` says *committed* before the shard has it | `resolve` waits as the acknowledgement does, in any term |

There is no separate model. The simulation draws the size limit for each seed, with zero among the choices.

## Numbers

`peak-b` at 6,500 a second from 500 workstations on one machine, one run of `76652dc`: the median update took 3.95 ms, and p99 was 11 ms.

On three 8-core servers at 24,000 a second, 86% of the commits went in the log. The rest met more than 1 MB that was not yet committed, and were staged. That bound is what keeps the leader's links from becoming the limit.
