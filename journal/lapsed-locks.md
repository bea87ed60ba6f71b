# Locks that lapse after a fail-over

**Problem.** A lease is 7 s. When thousands of workstations reconnect on few cores, cold code and TLS handshakes keep live ones away for longer, and they lost their locks. Yet a silent client must hold nobody up for over 10 s.

| option | verdict |
|---|---|
| Stop the log's clock while clients reconnect | A dead client would hold its colleagues up for that long |
| Reconnect faster | [Tried](cpu-of-a-read.md#lost-locks-after-a-restart-of-all-nodes). Any gain only moves the number of clients at which it fails |
| The client locks again by itself, if the objects are unchanged | It cannot see that somebody else held a lock in between |
| A lock whose lease is over stays until somebody needs it, always | The simplest. But the manual tells programs that a lone client which was silent finds its lock gone, and tests hold it to that |
| **The same, for two minutes after an election or a lost node** | Kept |

**Rule.** At the start of its term, and when a link to a node fails, the leader logs a grace period for the present holders. A lease that runs out within it only *lapses*. The lock then keeps nobody out, and `lockHolder` does not show it.
Its holder's next renewal restores it, and its commits pass meanwhile. Any other client's write, lock or claim on one of its objects ends all of that holder's locks. So does the end of the period, or a lock request that would be refused for lack of room.

The ledger ends them itself as it applies the other client's command, so no path through the sequencer can forget to. A deferred commit does so when it is deferred.

**Figures.** 3,000 TLS workstations with a lock each, in one process, and three nodes, all on four cores of an overloaded machine. One run each.

| | locks lost, before | after | all at work again, before and after |
|---|---|---|---|
| The leader is killed | 2,920 | 0 | 9 and 6 s |
| All nodes restart | 3,000 | 0 | 32 and 39 s |

In the last run 708 calls still timed out. The rule does not make reconnecting faster.

**Costs.** While anybody holds a lock, each node looks up every written id in the table of locks. A holder whose commits have moved to a new incarnation, after a commit in doubt, ends its own lapsed locks if it writes before its renewal counts.

**Tests.** In `LocksTest`: `aClientThatIsLateToReconnectAfterAFailOverKeepsALockThatNobodyNeeded` and `aLapsedLockKeepsNobodyOutAndIsThenLost`. `LapsedLocksTest` has the ledger's side.
