# A salvage takes a deposed leader for a fork

**Open.** It is the cost of [refusing forked folders](a-salvage-followed-the-abandoned-history.md). An independent model tester showed it on real processes.

**How it showed.** Three nodes ran under load, with 150 ms each way between them. A new leader was cut off just after its election had been committed, and killed. The others went on, and made a checkpoint.
`salvage` of all three folders said that they contradict each other. It worked without the deposed leader's folder.

**Cause.** That folder has commits of a term of which only the election was committed. The other logs know of such a term only until their next checkpoint.

**What was considered, and not tried.**

- Accepting the folder if the other history leaves its last epoch at the same commit. A node that was vouched for can look just so, and its acknowledged commits would be left out without a word.
- Keeping such terms in the checkpoint. That changes a stored format.
- Logging no commit until the term's first epoch is committed. That adds a round trip to each election, and does nothing for logs that are already written.

**Test.** `SalvageTest.leavesOutThatTermAfterACheckpointToo` is expected to fail.
