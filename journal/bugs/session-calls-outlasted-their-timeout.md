# A session's calls outlasted their timeout

Found by a model review of the code, and reproduced by an independent model tester. An edit with a timeout of 1 s threw after 4 s, having waited for a reservation. A save in a file once took four timeouts.

**Cause.** One call is several operations, and each made its own deadline.

**Fix.** `Fetcher.inCall` gives all operations of the calling thread one deadline, which pauses while the application's code runs. Passing it as an argument would have reached through the history, the claims and every keeper.
As in any transaction, each fetch of a body has a timeout of its own, and a save checks its edits in a body.

**Cost.** A call that used to succeed late now times out. The search for authors gets only what is left.

**Test.** `SessionDeadlineTest`.
