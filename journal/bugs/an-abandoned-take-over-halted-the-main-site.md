# An abandoned take-over halted the main site

**Fixed.** An independent model tester found it by reading, and a simulation then showed it.

**How it showed.** A take-over's candidate ended its log, and was cut off before any election. The operator gave the take-over up, emptied the other mirrors, and started the main site again. When the candidate returned, it drew the others into its era, and the live nodes halted.

**Cause.** A node took its own order to take over for a take-over that had happened, and acted on it for ever.

**The fix.** An order that has won no election lapses after 30 s, or at a restart (`Raft.hasLapsedTakeOver`). The node then neither stands nor answers the old era, and `status` says that the take-over is unfinished. Running `take-over` again renews the order.
We first looked for a rule at the receivers. They cannot tell such a candidate from one of a finished take-over, whose election a mirror that was away must be able to join.

**The price.** If the candidate restarts before its election, the command must be run again.

**What is left.** A candidate that most of its site has elected counts as a take-over that has happened.

**Test.** `UnfinishedSiteChangeTest.theCandidateOfATakeOver...`, whose two cases fail without the fix.
