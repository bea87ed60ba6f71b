# An object that every commit changed ceased to count as hot

**Found by** a print of the counts behind `BusyPagesTest`, while tracing a seed that failed for [another reason](../measurements/scripts-on-other-seeds.md).

**Cause.** Heat is judged by a page's last 256 changes. Those began in the middle of a commit, so an object that all 20 commits had changed seemed to be in 19.
Most of its changes were then put down to chance: clients heard of 4 a second, where it changed many times as often.

**Fix.** `ChangeLog` counts whole commits.

**Cost.** The count looks at the rest of one commit's changes in that bucket.

**Test.** `BusyPagesTest.anObjectThatEveryCommitChangesStaysHotOnAVeryBusyPage` fails without the fix.
