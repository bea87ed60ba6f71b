# An edit that was "unavailable" appeared in its alternative

**Found by** a model review of the promises. `UnavailableException` means that a call has no effect and never will, but an alternative's edit threw it when its commit was in doubt.

**Cause.** The session goes on without such an edit, and takes it out with its next change. The error described the session, and not what a colleague or a restarted program finds.

**Fix.** It throws `InDoubtException`. Its id resolves to `Unknown`, as that of a claim does: "committed" would mislead, since the session's next change still takes the edit out.
The simulation's `LastingWork` now requires that an edit which threw `UnavailableException` is never found.

**Cost.** A program that retries edits of an alternative must catch `InDoubtException` too.
A tester's program for merges under faults did not, since it was written for 0.5.0, and so failed once. With its edits aimed at the faults it failed again, at that call. Once it caught the exception, its checks passed, with three edits in doubt.

**Test.** `AlternativeClaimsTest.anUnconfirmedEditIsInDoubtAndTheNextChangeTakesItOut`.
