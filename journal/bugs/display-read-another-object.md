# A shared display read one object as another

K33. Found by an independent model tester. It committed wrong data in plain use.

**How it showed.** One thread drew from a session's display while another prefetched through it, or ended the read. A pipe read as another pipe. The decoded value was cached, and a later update stored it.

**Cause.** The display had a lock of its own, and copied the cursor of the view below after releasing that view's lock. A fetch or the end of the view lets the cache reuse the array that the cursor points into.

**Fix.** A view that reads through another has the same lock and the same cursor, and a cursor can no longer be copied. `OnlineView.isCached` asserts that the lock is held.

Reading the code while fixing this found two more. A display that had ended still gave unsaved values, and noted them in a table that was being read. `Tx.createAt` wrote outside the lock.

**Tests.** `SharedViewTest.aDisplayNeitherFetchesNorEndsInTheMiddleOfAnotherThreadsRead` and `aDisplayThatLeftItsBodyShowsNoUnsavedValue`.

**Cost.** Threads that share a display wait for one another's prefetches, as with any other view.
