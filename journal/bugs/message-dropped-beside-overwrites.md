# A message that raced a commit of overwrites was dropped

**Found by** a model, by reading the code.

**How it showed.** One thread committed a `begin` that had only overwritten. Another called `setMessage` meanwhile, which returned, and the commit had no message.

**Cause.** Such a commit runs as a separate update, and the open transaction ends only afterwards. `setMessage` was the one write that did not take the typed view's lock.

**Fix.** It takes the lock, so it comes before the commit or throws `IllegalStateException`.

**Test.** `SharedTransactionTest.aMessageThatIsSetWhileOverwritesCommitIsRefusedAndNotDropped`.

**Cost.** None.
