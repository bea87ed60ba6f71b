# A restarted rehearsal forgot the names that its original had revoked

**Found by** an independent model tester, reading [the argument](../decisions/what-no-node-can-know.md) that put it outside the failure model.

**How it showed.** A standby heard from its original that `ann` was revoked. The original was lost, with its folder, and the standby restarted. After `promote`, she was let in.

**Cause.** The names were only in memory. Writing them to the log [was rejected](revocations-that-never-reached-a-log.md), since one stolen node key could then shut the operator out for ever.

**Fix.** Each node writes them to a text file in its data folder before it acts on them, and reads that as it starts. An operator can delete the file, which answers that objection.

**Cost.** One synced write for each piece of news. A node that cannot read the file does not start.

**Test.** `RevocationWatchTest.aRehearsalRemembersThroughARestartWhatItsLostOriginalHadRevoked`, which failed without the fix. `aPromotionRevokesWhatOnlyOtherNodes...` made a node forget by a restart, and deletes that file as well so that it tests the same.
