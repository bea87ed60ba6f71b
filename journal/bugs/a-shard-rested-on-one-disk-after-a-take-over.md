# A shard rested on one disk after a take-over

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** Two mirrors were paused during a load of 200 MB, and all three then took over. The new site acknowledged a commit within seconds. The loss of the one disk that had the load then lost the shard, with that commit. `status` had named nothing as waiting.

**Cause.** A replica that misses a commit's writes goes on counting, since a quorum of its peers has them (I1). That is untrue of commits from the other site: a take-over keeps what any one mirror holds. The lagging replicas made a quorum for new commits that they could never apply by themselves.

**The fix.** A replica that lacks writes of the other site stops counting until it has fetched and stored them, as after a restart, and `status` says so. One that has yet to apply the swap of the sites counts in no staging quorum.
Writes that ride in the log ask no replica. So after a take-over a shard's writes are staged, until its floor shows that most replicas have stored the take-over.

| option | why not |
|---|---|
| End the log where most mirrors hold it | It gives up commits that the site has, and halts the mirror that has them. With one absent, the furthest must be taken anyway |
| Hold all commits until the floor has passed | Every take-over would wait for a checkpoint, even if no mirror lags |

**The price.** Writes to a shard wait until most of its replicas have caught up. Reads do not. Small commits take a round more until the first checkpoints after a take-over.

## Commits to other shards

That fix left the shard with one whole copy until the others had caught up, and we took that for a limit. It was a loss. Commits to *other* shards were acknowledged meanwhile. If the one disk was then lost, only `salvage` could bring the shard back, and that goes back to one moment for all shards.

So the second option above is now taken too: the first commit after a take-over waits until every shard's floor has passed it (`TakeOverRules.objection`). It does not wait for a shard that is out of room, which may need deletions.

**The price.** Every take-over waits for a checkpoint and a report, and a shard whose mirrors were behind holds up all commits. In one run of the drill all workstations committed 2.7 s after the command, against 2.4 to 2.7 s before. Reads do not wait. What they show may still have one copy, but no commit that `awaitSecondSite` confirmed.

**Test.** `UnfinishedSiteChangeTest.noCommitRests...`, whose three cases fail without their fixes.
