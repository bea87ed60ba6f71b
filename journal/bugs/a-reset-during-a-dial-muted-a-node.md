# A reset during a dial muted a node, and other jobs could have died the same way

**Found by** an independent model tester.

**How it showed.** After a few seconds of connection resets, a node never called one peer again. One more loss then stopped all commits.

**Cause.** `PeerLane.onDialed` set a socket option on a connection that had just closed. That threw before `dialing` was cleared, Netty logged it as a listener's failure, and only an attempt's own callback could start the next attempt.

**Fix.** Two rules.

- **An exception that nothing expects halts the server,** and its supervisor starts it again. `Background` starts every listener, task and thread of a node, and `ArchitectureTest` forbids the other ways. `Halt` ends the process for whatever any other thread lets out, where it used to end it only for an `Error`. That covers the site node.
  The one exception is older: what is thrown while a connection's bytes are read or decoded ends that connection, since a stranger can cause it.
- **A recurring job runs because it is due.** `AgentRunner.every` keeps due times, and the agent's loop looks at them. No run arms the next.

| option | verdict |
|---|---|
| Catch the exception in `onDialed` | Not built. It mends one of the chains below |
| Log, and run the job again | Not built. The job has changed half of its state, and the other half decides which connection is heard |
| Read Netty's log for "An exception was thrown by" | Not built. It rests on wording, and on a logger that belongs to the whole process |
| Hand a `halt` to every class | Not built. Fifteen classes would carry it, and a thread has a handler for this already |

Halting alone would have been worse than the bug, since a reset would have ended the node. So no socket option is set on a connection that may have closed.

## Every chain

| job | before | now |
|---|---|---|
| Dialling a peer | Each attempt's callback allowed the next. **Died** | A tick dials if messages wait and no attempt is under way, and gives one up after 30 s. A late answer is dropped |
| Moving a socket to its agent (`adopt`), or to the handshake threads | Listeners. Could leave a connection unread for good | Halts |
| Moving an agent to another thread | A task of Netty's. Could lose the whole agent | Halts |
| Counting the bytes that have left (`Outlet`) | Listeners. Could leave a backlog that drops all messages | Halts |
| Accepting again below the limit, counting clients | Listeners. Could leave the port deaf | Halts |
| Deadlines of a greeting, and a certificate's expiry | Timers whose failure a future kept | Halts |
| The acceptor's and the handshakes' threads | Netty logged their end | Halts |
| Sweeping slow clients | Each run armed the next, last. A failure halted | `every` |
| Asking for revocations | Each round armed the next, first. A call's exception vanished | `every`. A foreign answer is an `IOException`, and anything else halts |
| Checking certificates | Each run armed the next on the common pool. A failure was printed | `every` |
| Looking for a copy of the node | A chain of futures. **Could die** and let a copy run | One loop, with a timeout on each call |
| Calling a replaced database's nodes | A loop. A call's exception vanished, and the loop's was printed | The same loop. Both halt |
| Status pages | A page's failure goes to its caller. One in sending it vanished | The second halts |
| Agents' steps, the balancing of threads, reading threads | Driven by the loop, or halted | Unchanged |
| Site: connecting again | Each run armed the next, last. **Could die** | Armed first (`Timers.every`), and a failure ends the process |
| Site: pushes, the shared read index, the check for a hung disk, releasing memory | A flag and a timer each. A failure was logged, and could leave work undone | Ends the process. Each is armed again by the next event |
| Site: accepting, reading, writing, the disk's thread | An exception was logged. Accepting **could die** | Ends the process |
| Site: ticks, and answers from the cluster | The client's watchdog revives ticks. A failure in an answer ends the session | Unchanged |

The disk's jobs run on `Worker`, which halts.

**Cost.** A bug that used to cost one job now costs a restart. The peers' runner wakes every 25 ms, and a second dial follows the first by 100 to 125 ms, not 100.

**Tests.** `PeerLinksTest.aConnectionThatEndsJustAsADialIsAnsweredDoesNotEndTheDialing`, `BackgroundTest`, `HaltTest.aSiteNodeExitsWhenAThreadDies` and `ArchitectureTest.noServerStartsWorkWhoseFailureCouldGoUnnoticed`.
The first version of the first test sent a reset, and passed on the old code too: a failed read ends a connection at once. It takes an orderly end, which Netty reports in a later task.
