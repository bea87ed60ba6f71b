# Each plain put clashed after a restore or a take-over

**Found by** independent model testers.

**How it showed.** A session had shown an object before the restore. From then on each plain `put` or `overwrite` of it clashed, and blamed the object's last commit, though nobody had changed it.

**Cause.** A session kept only the version numbers of what it had shown. They mean nothing in another history, so each such object counted as changed.

**Fix.** It also keeps a digest of each value that it has shown in one version only, in its file too. In the new history, the first display or edit of the object compares the two, and an equal value counts as the one that was shown.
Once the program has been given a different value, the digest is void, since a plain put may come from that one.

| not built | why |
|---|---|
| Keep the numbers up to the last commit that both histories share | A restore gives every object a new number. And the backup may have a colleague's change that was never shown |
| Take the values from the old cache when it is replaced | A file that was closed at that time gets none |
| Compare all shown objects during the rebase | That fetches up to three million objects for a few puts |
| A new field in the file | Release 0.7.0 could not open it. The digests follow the numbers in their array, where it ignores them |

**Cost.** A SHA-256 of each object at its first display, and 8 bytes for it in the session and its file.

**What still clashes.** An object has no digest if release 0.7.0 showed it, or if the cache had evicted it by the end of the display. The digests all go once the session's table of displays is full, so that it holds as many objects as before.

An independent model tester found two more, for which no fix has been tried. The session's own save replaces the digest, so repeating a save that the restore lost clashes. And a display that throws voids the digest without comparing it. `aPlainPutRepeatsAnOwnSaveThatTheRestoreLost` is expected to fail.

**Tests.** `aPlainPutOfAnObjectThatNobodyChangedIsSavedAfter...` in `MemorySessionRestoreTest` and `SecondSiteTest`. `afterARestoreAPlainPutClashesOnlyIfAnotherValueWasShown` has five ways that must still clash.
