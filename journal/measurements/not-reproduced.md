# Suspected stops that did not show (K18, K24)

Single runs on real nodes, on a machine with twice as many runnable threads as cores. None of these led to a change.

| suspicion | tried | seen |
|---|---|---|
| A client never connects after every node was replaced | Five idle clients and a busy one, with one address or all, through six replacements. The last three nodes were killed first | No error, and a longest call of 0.45 s. A client that sleeps through the replacement of all nodes was not tried: it knows no address |
| Timeouts after all nodes are killed | 40 clients, through seven kills of all nodes for 0 to 12 s | No error. The longest call was about the outage and the nodes' start |
| Out of memory while loading | 45 million objects of 400 bytes, into heaps of 900 MB | Loaded in 239 s, with no error |
| Large objects fill a queue | 80 clients write, read, watch and read the past of six objects of 16 MiB, on four nodes of 768 MB, for 50 s | No node ran out, and the leader stayed. Five of 62 updates failed at their timeout |
| `TCP_USER_TIMEOUT` breaks the link to a busy peer | Commits of 48 MiB, while a follower is frozen for 3.5 s of every 5 | All committed, each sent once. With the third node dead, 3 of 12 ended in doubt and the bytes went 2.3 times, but then there is mostly no majority. The option was not switched off to compare |
| [Transfers are repeated](../bugs/transfers-that-were-repeated.md) at a larger size | 1,920 MiB at 100 Mbit/s. A new disk for 96 MiB at 10 Mbit/s | 1,923 MiB carried. 193 MiB, with the history |
| [A slow replica holds large commits](../bugs/slow-replica-held-large-commits.md) | Ten of 48 MB, beside a line of 150 KB/s | Each sent once, in 13 s together |

The pauses of 2.3 s in [the audit](audit.md) were not looked into.
