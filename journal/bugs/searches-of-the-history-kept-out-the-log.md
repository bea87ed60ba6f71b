# Searches of the history kept out reads of the log

Found by reading, and shown in the simulation.

**How it showed.** With a node dead, many calls of `oldest()`, or at the end of `versions`, got reads of the newest commit refused as overloaded. `follow` and `undo` need those.

**Cause.** Each such search waits a second or more for the dead node. All reads of the history shared a gateway's 32 places.

**Fix.** Reads of commits, of an object's versions and of the history's beginning each have places of their own.

**Test.** `LogReadsBesideDeadNodeTest`.

**Cost.** A gateway lists 16 objects' versions at once, not 32, and may hold 16 MB more in answers.
