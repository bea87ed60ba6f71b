# A second site catches up in two groups

This holds.

**The problem.** The leader keeps at most 32 MiB of its log, which is some minutes under load. After a longer outage of the link, every mirror took a snapshot and copied what had changed. A replica that copies is a mix of old and new, so no take-over was possible until the copy ended. That may take hours, just after the kind of trouble that comes before a disaster.

## The options

Only the first was built. The others were judged by reading.

| option | why, or why not |
|---|---|
| **One node or zone copies first, and the others keep the last cut** | Chosen. It needs no disk and no new format, and each value still crosses the link once. It needs a group with just one mirror of each shard |
| The voters keep their log on disk for the mirrors | It works for any site, and the cut moves during the catch-up. But it needs an archive, its budget and its repair on every voter, and every version crosses the link, not only the last. About 17 GB a day at the peak. A budget only moves the cliff |
| A mirror keeps its last checkpoint, by hard links | It works for any site. A take-over would have to restart nodes from those, outside the simulation, and merges may double the disk |
| A take-over rolls the replicas back through their history | A replica cannot go back, and the ledger could not either |

## The rule

`CopyOrder` has it. A mirror holds on to a snapshot that it has been sent, and stops answering the leader's appends, so that no other is sent. It takes it once the site could take over at or after that index without it. The first group, which is one with [about the most room for history](../bugs/the-first-mirror-had-the-least-room.md), waits only until all have stated their room. A node without room waits even then.

A take-over needed one change: the nodes that copy may know of later shards, which the last cut lacks. It then leaves them out, and they halt.

## Wrong guesses

- The first group stood still, since a mirror applies only what its site holds, and the whole mirrors were the waiting ones. Those now say that they wait, and a node that is past them does not count them.
- "The first group has every shard" was not enough with zones. One node had applied two entries more than the other held, so a take-over left it out, just after the others had given up their state. `aTakeOverIsPossibleAtEveryMoment...` found that. Reports now carry the applied index.
- `salvage` was the remedy for a site that copies, and failed if a shard had been opened during the outage: nothing said that the shard was empty at the last cut. A mirror now notes that.
- A site with full disks held up its new nodes in the same way as the waiting ones, and no move of a mirror could end. A full mirror that is drained is now dropped.
- The known issues said that a session with objects in a lost shard cannot be saved. That came from reading, and was wrong: its objects get other ids, as after a restore. It has a test now.

Random runs with two sites then found an older bug, on one seed of 120. A commit was made while a switch-over moved the votes, and the link failed. Only the old site had its record, and the new one never asked there, so the history began anew. The main site now asks the mirrors for records that it lacks.

## What is left

At first a mirror counted as soon as it had the objects, and [a take-over then lost the history](../bugs/a-take-over-lost-the-history.md). It now counts once it has that too.

With a mirror down, one still goes first, but the one that keeps the last cut is no majority. A take-over then needed the absent mirror, which is [fixed since](../bugs/a-take-over-needed-the-mirror-that-was-down.md).
With four or more nodes and no zones, placements may leave no group with just one mirror of each shard. All then copy at once, as before.
