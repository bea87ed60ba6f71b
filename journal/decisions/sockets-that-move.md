# Sockets that move between threads

**The problem.** With key updates every 64 KiB, a narrow link and `restless` threading, a reader's TLS stream broke: "Tag mismatch", "Illegal packet size",
or a closed connection. It failed in 3 of 13 runs on an idle machine. On busy cores 12 of 14 runs reconnected, though some of those were only silences.

**Wrong guesses.**

| suspect | why not |
|---|---|
| `Outlet`'s direct write overtakes queued bytes | It writes only when Netty holds nothing, and the test that shows the fault has no `Outlet` |
| A key update while a record is half written | 34,000 answers with frequent key updates on one thread were all whole, with either engine |
| BoringSSL | The JDK's engine failed alike |
| Netty's allocator | The unpooled one failed alike |
| The client's `SSLSocket` | It has one writer at a time, and never failed against a node that did not move |

A bare stress test with moves every 100 ms also passed, and cost time. With a reader that asked for updates faster than it sent data, BoringSSL reset
connections without any move. That is probably its limit on key updates in a row, which the JDK's default of one update in 128 GiB cannot reach.

**What found it.** One node logged that Netty's queue of plain text had the wrong size, and another a null buffer inside the engine. So two threads were in one `SslHandler`.
A subclass that printed its callers showed `resumeWrap`: the handler encrypts a large write in parts, and goes on from a listener of the last part's promise.
A promise notifies on the event loop that made it. After a move, the old thread so encrypted beside the new one. Key updates are not needed for that.
`Connection` had met the same trait before, and had handed only its own listener over to the right thread.

**Options.**

| option | verdict |
|---|---|
| Override `SslHandler.flush` to change threads | Ends one case, and depends on what else the listener touches |
| Move only when nothing is unsent | A slow reader would forbid moves, just when the load wants them. Timers would still stay behind |
| One event loop for each agent, which follows it (`AgentEventLoop`) | Chosen. Every promise, task and timer follows, whoever made it |

It also deleted the hand-over in `Connection`, the atomic count in `Outlet`, and the second adoption of a socket whose agent had moved meanwhile.
`Connection` checks the thread at every read, send, flush and completed write.

**Result.** `MovingSocketsTest` fills a socket, moves it, and sees which threads encrypt: both before, and only the new one now. The original case passed 6 of 6 runs,
and the torture run passed with `adaptive` and `restless` threading. The cost, a second queue for Netty's own tasks, was not measured.
