# A redraw called a live object missing

An independent model tester pointed a fitting at an article that a colleague had just created. For up to a second, `readRecent` showed the reference and said that the article did not exist.

**Cause.** `ReferenceCheck` looked at the target's version without reading it, so the edit was laid over a snapshot from before the article.

**Fix.** The version of each target that an edit adds counts among what it has read, for the age of later views. It still causes no clash. Offline views go by the same number.

**Cost.** An edit scans the value that it replaces for references, so that those which it only keeps raise nothing.

**Test.** `RecentAfterNewsTest.anObjectThatAnEditOnlyRefersTo`.
