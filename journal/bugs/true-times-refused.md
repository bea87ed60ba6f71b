# True times were refused (K56, K2)

**Found by** an independent model tester (K56), and in the project's own journal (K2).

**How it showed.** With right clocks, a time before a change of leader, after a restore or inside an outage was refused, and the clocks were blamed. The simulation also saw the present refused while the oldest commits were dated ahead.

**Cause.** A gap between epochs may be the jump of a slow clock, and hide commits that have been dropped. The client guessed that from the history's age, which leaves out outages and was often given as 0.

**Fix.** The ledger keeps the latest time from which the log's times have gone back. A gap is doubted only if it follows such a step, so right clocks never cause a refusal. The age now comes from whichever shard begins the history.
The ledger also keeps the last logged time, so a leader that has just restarted does not step back by its skew.

**A sibling,** found by the stricter simulation. A new leader whose clock is behind goes on from the last leader's millisecond, which then counted as having come twice. It now leads to the later commit.

**Checks.** The simulation no longer accepts a refusal when the clocks are merely skewed, nor a refused present when the history was cut. It and the torture run still accept refusals after clocks were stepped, since such times can be ambiguous.

**Tests.** `rightClocksAnswerForAnOutageSoonAfterTheHistoryBegins` and `aMillisecondThatTwoLeadersShareLeadsToTheLaterCommit` in `ClocksTest`.

**Cost.** Two numbers in the ledger's image.
