# A record that was cut and rebuilt lost its unknown fields (K8)

**Found by** the project's own notes.

**How it showed.** An older tool took a fitting out of one pipe and built an equal one in another, in two edits of one `save` or in two transactions. Its heat number was gone.

**Cause.** `MoveGuard` saw one edit at a time.

**Fix.** A session remembers what its unsaved edits have cut (`UnsavedCuts`). A later edit that builds an equal record, or one with its key in another object, is refused.

At first `redo` also refused an edit for what a later one had cut. An independent model tester found that, and each edit now keeps its place.

**What stays.** Two transactions. The first is a plain removal, which must be allowed, and commits. The second is a plain insertion of a new record, perhaps by another
process a year later, and is call for call what replacing the fitting takes. To refuse it, the database would have to keep every removed record for ever and forbid its tag.
A memory in the client was considered: it would refuse or accept the same calls by whether the tool had restarted. A record that is built before the original is cut, in an earlier
edit, is likewise a new record. The removed one is still in the history.

**Tests.** `OlderToolTest.aRecordThatOneEditCutsIsNotRebuiltByAnotherOfTheSameSave` and `anEditThatIsRedoneIsNotRefusedForWhatALaterOneCuts`.

**Cost.** A session keeps the cut records in memory until it saves.
