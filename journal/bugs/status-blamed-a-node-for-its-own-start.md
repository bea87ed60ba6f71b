# `status` blamed a node for its own slow start

**Found by** an independent model tester, once in eight runs, on starved cores and in the locale ar-EG. A cluster of one node was restarted after `import --replace-roots`. Then either a record read back unequal, or `status --json` named no leader. The report did not say which.

**Which it was.** A loop did those steps with 0.6.0, on one core beside three busy loops, restarting by SIGTERM and SIGKILL in turn. The record was equal in all 22 rounds, to a running client and to a new one. In one, `status --json` said that the node "did not answer in time", with leader 0, and exited with 4. Another process, which asked the node's `/health.json` three times a second, saw a healthy leader throughout. So this is very likely what the tester saw, though their run cannot be replayed.

**Cause.** The 5 s that `status` waits for a node included the command's own class loading. On a busy machine, with TLS, a process's first call took 1,092 and 1,594 ms, and its third 42 and 66 ms.

**Fix.** In its first survey, a command asks a silent node once more, unless another node's quick answer has shown that the command itself was ready. One frozen node among others still costs 5 s, and only frozen nodes cost 10 s.

| option | why not |
|---|---|
| Load the codecs before the clock starts | The first call still took 376 and 783 ms, in TLS and sockets |
| A longer patience | Every report with a frozen node would wait for it |

**Wrong guess.** The locale's digits were the first suspect. A search of the shipped modules for formatted numbers found none that becomes a name, a key or stored data. But commands and nodes did print Arabic digits, in `log` and within the sentences of `status --json`, where a script would miss them. The `keelson` process now uses the root locale. The library's messages still follow the program's.

**Tests.** `CommandStartTest`.
