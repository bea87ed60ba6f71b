# A leaving replica had the only copy of a version

**Open.** Found by the simulation, as seed 1626 at commit `d0c4605c`: "history: all before commit 545 is lost". Only old versions were lost. Whether 0.6.0 has the fault is not known.

See it with `./keelson simulate replay 1626` **at that commit.** It has no scripted test yet.

**Later commits pass that seed without a fix.** `d0c4605c` lacks the [priced guesses](../decisions/the-price-of-a-guess.md). We put them back so that the other changes could land, and with them every seed takes another course. The code at fault is the same in both builds.

## What the trace shows

1. Shard 1 moves from node 4 to node 3, and the move ends at commit 544. Commit 543 was staged only on nodes 1 and 4.
2. Node 4 crashes, and node 1 is wiped. Nodes 3 and 5 wait for 543.
3. The floor rises to 542. `ShardFloors.reviewReplayWindow` opens no window, since nodes 3 and 5 report no hole.
4. Node 4 returns with a checkpoint of 535, which is below the floor, so `Replica.followFeedAfter` makes it copy. It applies its staged 543 meanwhile, but does not give that version to a repair.
5. The empty node 1 copies the shard, and answers that 545 has replaced the version. Nodes 3 and 5 accept that, all report a loss, and the horizon rises.

## What to try

- First script those steps as an expected-to-fail test.
- Let a replica that copies keep what it applies as history, and answer `Exactly` from it. Why it does not today was not traced.
- Or keep a replay window open until a former replica has gone, so that it need not copy.
