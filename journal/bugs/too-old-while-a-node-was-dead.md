# What only a dead node had was called too old (K5)

From the project's own journal, which had chosen this.

**How it showed.** With one node down, a commit that it kept was "too old", `versions` ended early without an error, and `oldest()` moved back when the node returned.

**Cause.** A dead node never says that it lacks something. To spare callers a timeout, the client took the history of the nodes that answered for the whole.

**Fix.** That rule is deleted. Too old needs every holder's word, and anything else is `UnavailableException`. `commitAt` asks for every node's word only if the time is before what the living have.
`keelson log` and `keelson get` no longer ask where the history begins unless they must.

**Test.** `HistoryTest.whatOnlyADeadNodeHasIsUnavailableUntilItReturns` in the simulation.

**Cost.** Once any history has been dropped, and while a node is down, `oldest()`, the end of `versions` and reads of dropped commits wait out their timeout. Draining the node ends that.
