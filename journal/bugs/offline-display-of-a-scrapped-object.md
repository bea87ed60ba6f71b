# An offline display called a deleted object unavailable

Found by an independent model tester. `get` of an object that was created and deleted offline threw `UnavailableException`.

**Cause.** The message for a missing object asks for its committed version, and no cache knows that page.

**Fix.** A display knows that an object which the session created has none.

**Cost.** None.

**Test.** `SessionFileTest.takesEditsOfflineAlsoAfterARestart`.
