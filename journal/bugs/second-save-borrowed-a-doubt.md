# A save borrowed the doubt of another

**Found by** an independent model tester.

**How it showed.** An autosave was in doubt, and the link still down. Another thread's `save(body)` threw `InDoubtException`. Its id resolved as committed, although that body had never run.

**Cause.** While the last save was in doubt, every error of `save` became an `InDoubtException` with that save's id.

**Fix.** That holds only for a repeat of its body, or a save without one. Any other throws `KeelsonException`, which names the earlier save and says that this body was not run.

**Test.** `EditorTest.aSaveWithAnotherBodyDoesNotBorrowTheDoubtOfAnEarlierOne`.

**Cost.** A repeat whose module hides what it has captured gets that error too.
