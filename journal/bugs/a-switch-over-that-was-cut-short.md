# A switch-over that was cut short left no site that could serve

**Fixed, but for one round trip and a half in which it takes a command.** Found by reading, when the second site was built, and shown in the simulation.

**How it showed.** A switch-over swaps the shards, and then moves the votes one at a time, which took seconds. If the new site was lost meanwhile, `take-over` at the old one was refused, and only `salvage` helped. If the link was cut, neither site committed.
The new tests showed a third case: with a node of the new site down, the old site kept its votes and the leadership.

**Cause.** Commits went on while the old site had votes. A voter applies a commit without waiting for its values, and can never go back. So the old site had no state that was known to be whole.

**The fix.** Nothing is committed while a mirror has a vote (`SwitchOver.movesVotes`). The old site is then as whole as it was before the swap, so:

| the other site is lost, or cut off, while | what happens |
|---|---|
| the old site has most votes | Its leader swaps the sites back after 4 s |
| each has half | `take-over` works at either, and loses nothing |
| the new site has most | It goes on. At the old site `take-over` works |

The votes now move at every tick of the sequencer, and do not wait for a node that is down. A node stops applying at the entry that makes it a mirror, and goes on only as one. It used to apply whatever came in the same message, without the values.

| option | why not |
|---|---|
| One entry that hands all votes over, and is committed by the old site alone | The gap shrinks to one message. But the old voters may elect a leader after it, and the rules on old disks rest on each change overlapping the last |
| Joint consensus | The same round trip and a half, and a second kind of quorum |
| Move the votes first | Commits cross the link meanwhile, and the even split remains |
| Have the command return only once the votes have moved | The two expected failures would have passed, with the bug unchanged |

None of those was built.

**The price.** Commits wait about three round trips longer in a switch-over. In one run of the drill, at 80 ms on four shared cores, the slowest commits took 1.3 to 1.8 s, where an earlier run on a machine as busy had 1.4 to 1.7 s. The sites are swapped back, and voters take over, only once the cluster's version is 0.8, since a leader of 0.7.0 commits meanwhile.

**What is left.** If the link is cut while each site has half of the votes, neither commits until it is back or `take-over` is run. No protocol avoids that: one site must give up serving before the other can know that it may, and the message between may be lost. `commitsGoOnIfTheLinkIsCutWhileEach...` is expected to fail.

**Tests.** `InterruptedSwitchOverTest`, of whose 31 cases 11 fail without the fix, and the two former expected failures of `SecondSiteTest`.
Two others there changed. `theSitesSwapOnlyOnce...` relied on the old site still having the votes, and now forces that. `theHistoryKeepsACommit...` needed a commit while the votes move. That commit is now made after the swap back, so the rule that a main site asks its mirrors for the commit log has lost that test.
