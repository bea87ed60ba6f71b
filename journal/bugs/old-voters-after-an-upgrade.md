# Disks from before a growth under 0.3.0 still re-formed

**Found by** an independent model tester, as a hole in the fix of K38.

**How it showed.** A cluster grew from one node to three under 0.3.0, and was upgraded. After a power cut the first node came back on a disk from before the growth, led alone, and committed on data that lacked 100 acknowledged increments.

**Cause.** Earlier releases did not count changes of the voters, so both lists had the count 0, and no note was ever written.

**Fix.** A new database's count begins at 2. A leader that finds less confirms the present voters, one logged change at a time, until it is 2. Every disk from before the upgrade is then outdated, by the note and by any node's message.
One entry that jumped to 2 would not do: a node that hears a count takes the one before it for committed.

**Test.** `OldVotersTest.aDiskFromBeforeChangesThatAnEarlierReleaseMadeElectsNobody`. The scripted tests' hand-made messages now carry the founding count.

**Cost.** Every node writes its note, also where the voters never change. Rolling all data folders back to before the upgrade, and starting this release on them, takes `vouch`.
Another independent model tester met that by going back to 0.3.0 and upgrading again. It stays, since those disks are byte for byte ones that have lost the commits since the first upgrade. `status` now names that cause, and the changelog has the step.
