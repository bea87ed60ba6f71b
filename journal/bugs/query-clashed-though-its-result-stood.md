# A query clashed though its result stood

Found by an independent model tester. An edit took the first member of a range, which was the session's own. A colleague added one beyond it, and the edit clashed.

**Cause.** Merging committed entries with unsaved members looks one entry ahead, and that was recorded as read.

**Fix.** `QueryScan` does that merge itself, and records the range up to the last key that it gave. It costs nothing.

**Test.** `SessionQueryTest.aQueryThatEndsAtAnUnsavedMemberRestsOnNothingBeyondIt`.
