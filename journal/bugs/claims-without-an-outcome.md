# A commit passed a broken claim, and a failed claim took effect

Part of K98, found by an independent model tester, and K27, from the project's notes. No data was lost.

**Causes.** A commit without writes never reaches the sequencer, which checks claims. A change to a claim that was sent and not answered threw `UnavailableException`, which promises no effect.

**Fix.** An `update` or `commit` that read something and wrote nothing asks for its holder's claims, and fails if it read an object of a broken one. An unanswered change throws `InDoubtException`.

**Tests.** `ClaimTest.aCommitThatReliedOnABrokenClaimFails` and `CommitGuardsTest.aClaimThatWasSentAndNotAnsweredIsInDoubt`.

**Cost.** Such a commit takes one more call to the sequencer, and one for each thousand claims of its holder. `read` takes none. `resolve` cannot tell what became of a claim: the caller makes the change again.
