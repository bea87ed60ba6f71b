# Trying to break the new store

An independent model review of [the manifest](../decisions/store-manifest.md), [the index summaries](../decisions/index-summaries.md), [the commit log's ids](../bugs/commit-log-ids.md) and the write throttle.
It found no lost or resurrected data and no wrong answer. It found four guards without a test, and two claims about the throttle that were too strong.

## What was run

All on four cores of a busy machine.

| trial | size | result |
|---|---|---|
| Power cuts of all nodes at once, which take back all, none or some of the unsynced sectors and names. Some were aimed at writing, syncing and deleting a manifest or an image. With lost and rolled-back disks, moves, salvage, backup and restore | 88 cuts in 12 scenes, 41,432 commits, 47,907 objects and 3,010 past commits compared | All kept |
| A cluster of 0.4.0 under load, given a fourth node and then cut. Started with this build, and cut at five steps of the migration: the marker, the manifest, the image, the record and the folder's sync. Then twice more under new load | 6,845 commits of the release. Every object, every record of the log and a quarter of the past commits, compared twice | All kept |
| Stores written by 0.4.0's own code, with drops, archives and combined snapshots. Migrated, changed and opened again | 219 stores | All snapshots equal |
| Checkpoints, merges, the manifest's scrub and two readers on threads of their own, against a model, with small caches | 1,002 checkpoints and 816,000 reads, 49,000 of them after the release | All equal |
| The same, while writes, syncs, creations and renames fail at random with a full disk | 191 faults, and 812 in 16 migrations | All equal |
| A manifest that is flipped, cut or missing, and an image that is flipped or missing | 5 cases | The node names the file and deletes nothing. Salvage goes on with the other folder |
| Three nodes across commit 2⁴⁰, each wiped and refilled in turn | 3,000 commits | Log and past whole. At 28 s it was too slow to keep as a test |
| A store of 259,200 runs with four snapshots, in the page cache | one run each | Opens in 5.4 s from format 5 and 7.0 s from format 6, against 4.1 s at 0.4.0. An empty checkpoint takes 233 ms with the migration and then 63, against 1,924 |
| The simulation | 400 seeds, and 300 after the throttle's longer delay | None failed |
| Torture with disk faults | 180 s and 6 faults | No violation |
| The same, with rolled-back disks and more kills, while power cuts and builds shared its cores | 240 s and 23 faults | Nothing lost, but **three `CALLER_ERROR`s** |
| That seed on a later build, with the cores to itself | 240 s and 34 faults | No violation |

The three errors were calls of one workstation that gave up after 4 s, each while the leader was stopped, rolled back and restarted. The others took up to 3 s to elect a leader, and the longest pause was 2.9 s, against 0.5 s with the cores free.
Lack of CPU is the likely cause, but it was not proved. One pair of calls went unanswered for 3.5 s after the election.

## What changed

Seven guards were removed one at a time, and the store's tests still passed without four of them. `StoreRacesTest` now fails for each.

- A released snapshot selects nonsense once a merge has crossed it. Without its two checks it shows an object as absent, and gateways do read after the release.
- An archive must be in the manifest before its stacks leave it. A racing reader caught the wrong order one time in five, so the test reads from inside the change.
- An archive must not be committed if its shard was dropped meanwhile.

The throttle was said never to run out of room, and to slow writers to the pace of any slow node. But writers wait only for a majority. With all checkpoints stalled, one replica declined writes after about a second of throttling,
and in the end the one writer was refused. The comment and the manual now say that there are limits. `WriteThrottleTest` had been loosened to 25% of throttling, with no check of declines.
It is back at 50%, allows one replica to decline, and also covers a lone slow replica.

## Seen by reading, and left

- A merge that meets damage in a retired run marks nothing as stuck, and is planned again until the run goes. A dropped shard's runs go once the snapshots are combined, just after the checkpoint.
- A dropped shard stays in `Manifest.shards` until a restart. So every checkpoint combines every older snapshot anew, and what they cost reads as 0 until the next plan.
- Migration lists a run twice if its stack is retired and then shown again. That was seen for three runs of one store, and costs only room if their table is rewritten.
- An edit rewrites the manifest's last sector, as a batch does the log's. Both trust that a power cut leaves a sector old or new.
- A file system that needs room to delete a spare table stops the node, as it did before.
- The manifest and the image do not count towards `disk_limit_bytes`, as the old record did not.

Not checked: real folders of formats 3 and 4 beyond the suite's samples, a start with a cold page cache, garbled sectors, and the throttle on a really slow disk.
