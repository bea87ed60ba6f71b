# Mirrors halted beside a main site that was rolled back

**Fixed,** and the choice below is [replaced](a-rolled-back-site-overwrote-its-mirrors.md): a mirror now stops the main site. Found by an independent model tester, on real processes.

**How it showed.** All disks of the main site went back to a snapshot, and it served old data. Its mirrors had the later commits, and halted. `status` said only "Connection refused", and their logs advised emptying the only folders that had those commits.

| option | why, or why not |
|---|---|
| **A mirror stays up, hears no peer, and says why** | Chosen. `status` shows it with no new message, and a take-over needs no restart. It must be deaf, or it would fetch values under commit numbers that the main site has given again |
| A mirror stops the main site | It cannot know that the rollback was a mistake. One that returns long after a deliberate rollback would stop a healthy site. Nor would it prevent the harm, since no commit waits for a mirror's word |
| A mirror tells the leader, and halts | The message may be lost in the halt, and the next leader would not know |

**A wrong step.** The first version also caught a mirror that a take-over had left out, if an append was the first that it heard of the new leader. That one would have advised another take-over. `LongOutageTest` showed it, after we had landed with only part of that test run. The mirror's log must now be of the leader's era.

**What is left.** The main site still serves old data until the operator stops it. A mirror that is sent a snapshot still halts, with a message that now names `take-over`. One that restarts from a checkpoint older than the rollback may follow the main site before it has applied its own log. The last two come from reading.

**Test.** `SecondSiteTest.mirrorsOfAMainSiteThatWasRolledBack...`.
