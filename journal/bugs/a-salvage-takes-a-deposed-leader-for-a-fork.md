# A salvage took a deposed leader for a fork

**Fixed.** It came with [refusing forked folders](a-salvage-followed-the-abandoned-history.md). An independent model tester showed it on real processes.

**How it showed.** Three nodes ran under load, with 150 ms each way between them. A new leader was cut off just after its election had been committed, and killed. The others went on, and made a checkpoint.
`salvage` of all three folders said that they contradict each other. It worked without the deposed leader's folder.

**Cause.** That folder has commits of a term of which only the election was committed. The other logs knew of such a term only until their next checkpoint, and having forgotten it was taken for never having seen it.

**The fix.** A checkpoint keeps the last 256 terms, and whether each had data (`Elections`). So there are three answers:

| the newest log | verdict |
|---|---|
| Has the term's election and nothing more, after the same commit | A deposed leader. Its commits are left out |
| Remembers that time and has no such term, or went on from another commit | A fork, which is refused |
| Went on from the same commit, and has forgotten that time | Unknown. The backup is written, and the command says what it has left out and exits with 3 |

The last needs a checkpoint from before `upgrade finish`, or 256 elections since. There the two cases leave the same bytes, and only the operator knows whether anybody vouched. 0.7.0 said nothing in any of the three.

| option | why not |
|---|---|
| Go by the same commit alone | A node that was vouched for can look just so, and its acknowledged commits would be left out without a word |
| Refuse the unknown case | A shard that is only in that folder could not be salvaged, though the result is a consistent state of a real history |
| Log no commit until the term's first epoch is committed | It adds a round trip to each election, and does nothing for logs that are already written |
| Infer from the log's clock that the leader had committed something | A guess, and blind to a short life after a `vouch` |

**The price.** A field in the checkpoint, of about 1 KB at most, and a comparison for each applied entry.

**Tests.** In the server's `SalvageTest`: `leavesOutThatTermAfterACheckpointToo` and the two after it. In the simulation's: `aLeaderThatCommittedOnlyItsElection...`.
