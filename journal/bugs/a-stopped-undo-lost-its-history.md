# A large undo that had stopped could never end

**Found by** the author of the undo in parts, and shown by an independent model tester.

**How it showed.** A lock stopped it with 39 of 50 objects back. Once the history had dropped the commit, nothing could finish it.

**Cause.** Its pin ended with the call.

**Fix.** Before its first part it names two baselines, and drops them after the last, or once all parts are undone. If the log has lost the commit, their difference gives its objects, and the values give the progress. A longer pin was the first idea, but a pin keeps one state and not the log. The undo does not wait for the replicas to save the baselines, since its pins cover that time.

**Cost.** A stopped undo keeps its earlier values on disk until it ends. Past the history, a replaced object that a colleague edited after its return cannot be told from one that is still to return: the undo names it, and goes on once it has either value. A deleted one that a colleague deleted again returns. A group cannot name baselines.

**Test.** `HistorySurvivesTest.aLargeUndoThatHasStoppedEndsOnceTheHistoryHasDroppedItsCommit`.
