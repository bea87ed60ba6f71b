# A display waited for a save that was stuck

**Found by** an independent model tester.

**How it showed.** A save waited for a shard without a majority, and a colleague changed another of its objects. Each display of the session then blocked until that attempt was refused.

**Cause.** A display looks at one of the save's objects to tell whether its snapshot has the save. It took a newer version for a sign that the answer was on its way.

**Fix.** It then looks among the save's other cached objects for one that is unchanged, which shows as well that the snapshot lacks the save.

**What stays.** If all of those have changed, the snapshot may have the save, and only its answer can tell. The display still waits for that, or it could show the edits twice.

**Test.** `EditorTest.aDisplayDoesNotWaitForASaveThatAColleagueHasOvertaken`.

**Cost.** A pass over the save's objects in that case.
