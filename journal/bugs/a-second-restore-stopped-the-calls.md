# A second restore stopped the calls

**Found by** an independent model tester, in [an earlier fix](a-promotion-retired-a-database-unasked.md), before its release.

**How it showed.** A was declared gone for B. Later B was moved to C by a backup, which needed no word. A came back beside C, and both took commits.

**Cause.** A restore inherited none of the databases that were declared gone, and `promote` took a live original to have dealt with the earlier ones. It had, but only for as long as it ran.

**Fix.** `promote` takes over the word from each live database that it retires, with the addresses that this was calling, except for the word that the rehearsal itself is gone. The backup's copy is still not inherited: that database may have been given up since, and its original brought back.

**Cost.** None in format. A source has room for 50 such databases, the latest first.

**Tests.** In `ReturningOriginalTest`: `theCallsGoOnOnce...` and `aRestoreDoesNotTakeOverTheWord...`.

**A wrong turn.** The same tester reported that a restore drops the limit of `upgrade oldest-client`, and a backup format was built to carry it. But the help promises just that, so the report was withdrawn and the change undone. The manual now lists it among the steps after a restore.
