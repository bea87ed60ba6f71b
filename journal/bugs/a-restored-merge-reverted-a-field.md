# A merge after a restore reverted a colleague's field

**Found by** an independent model tester. One edit read a pipe, a colleague changed its length, and a later edit wrote the pipe from that read. After a restore or an import, a merge by field put the old length back.

**Cause.** A merge's base comes from all the versions that the edits read. `Rebase` gives all stale reads one number, so they passed for one version.

**Fix.** `Rebase` still knows the versions. Where the edits read more than one value of an object, it marks the write as having no base, and the merge is given null.

**Cost.** The application must decide those merges without a base, as when the history has expired.

**Test.** `SessionFileRestoreTest.aVersionThatAnEarlierEditReadStaysASourceOfTheBase`.
