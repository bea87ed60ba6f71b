# A bridge that died in a commit left no id to resolve

**Found by** a model review of the manual and the journal.

**How it showed.** `InDoubtError.transaction` was `None`.

**Cause.** The id reached the program only in the answer.

**Fix.** With `announce`, the bridge writes each commit's id to the pipe before it sends the commit. The same writes go again only once the earlier id can never commit, so the last id decides, and without one nothing was sent. An unforeseen failure after that is answered as `InDoubt`, and not as `Internal`.

**Cost.** One more line for each commit. The protocol gains an optional argument, and keeps its version.

**Test.** `test_transactions.py`: `test_a_commit_whose_answer_dies_with_the_bridge_can_be_resolved`. No test causes the unforeseen failure.
