# Verdicts on the failure model

An independent model tester judged our arguments that some known issues cannot be closed. It read the code, and showed some points on real processes.

| issue | verdict | since then |
|---|---|---|
| Two databases take commits | Partly wrong: it holds only while no message can pass | Closed for [two promotions](two-promotions-both-succeeded.md) and for [nodes that a peer hears](promotion-passed-over-nodes-that-a-peer-heard.md). A repeated `promote` finds a node that came back. Later, [the promoted nodes came to retire it](an-original-came-back-within-reach.md) |
| Old data after whole machines roll back | Sound for nodes. A returning workstation knows, and `status` could warn. Refusing on its word would let any reader stop a cluster | Not built |
| A revoked node is trusted | Sound. Only short-lived certificates would bound it | |
| A reference leads to a stranger | Sound for a rollback, too strong for two restores | [Closed](two-restores-shared-ids.md) for restores that share a folder |
| A revoked workstation keeps its designs | Sound for one that never connects | [Closed](second-restore-left-a-revoked-cache.md) for one that connects to a second restore |
| A leaked authority's key stays valid | The operator knows, so it is not outside the model. Rotation is a missing feature, which no promise requires | The manual states the limit |
| A revoked name reads a rehearsal | Wrong | [Closed](a-revoked-name-read-a-rehearsal.md) for rehearsals that answer |
| A revoked node shows its status | Mostly wrong | [Closed](a-revoked-node-showed-its-status.md) unless it was cut off |
| A client refuses good nodes | An open bug, whose cure is that the authority signs revocations | Not built |
| A time leads to two commits | No bug. But times are forgotten in the order of their first look-up, which the help does not say | |
| A wrong ledger serves for five seconds | No bug, since it needs another. But there is no bound if no majority agrees, and the checksum leaves out the times | |
| A write on another thread commits once a run | No bug: each is a transaction of its own | |

It also noted that a promotion does not revoke a node number which both clusters have. The manual now says so.
