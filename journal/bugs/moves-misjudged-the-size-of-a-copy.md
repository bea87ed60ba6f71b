# Moves misjudged the size of a copy

Two known issues had one cause: a replica reported what its runs take on disk, which is not what a copy needs.

## Replaced versions counted

**How it showed.** A drain was told that no other node has room. [An earlier attempt](a-shards-size-counts-replaced-versions.md) reported the store's tally of live bytes, and was undone, because that guesses and can be too small.

**Fix.** The tally now also sums what is *certainly* replaced: blocks that newer runs hide whole, and objects whose size it has read. A replica reports its runs less that, so the figure can only be too large.
That is exact for objects over 8 KiB, which have their own blocks. Small objects that are edited at random leave most blocks partly hidden. So while a drain is stalled, which each node sees in its ledger, the merging thread measures those blocks when it is idle, at one small read each. No message is needed.

**Cost.** Those reads, for as long as the drain is stalled. The 8 GiB at which new shards open now count less of the replaced versions too.

At first only a drain started the measuring. A dead node's replicas that find no room now do too, unless no node lacks the shard. `MoveGuardsTest` has both.

## Baselines did not count

**How it showed.** A replica moved to a node with room for its data but not for its baselines, and had to move again.

**Fix.** A replica also reports a rough size of its pins: the files that they are read from, and the store's replaced versions. A span's files hold other shards too, so as a condition that would bring back the first issue. It is a preference instead, which ranks below zones and above even counts. With no node that large, the choice is as before.

**Tests.** `ShardSizeTest` and `MoveTargetTest`, whose cases were expected to fail. `smallObjectsThatWereEditedAtRandomAreMeasuredOnRequest` is new.
