# One previous release is spoken

This still holds.

## The problem

0.7.0 began by speaking and writing the formats of 0.5.0, 0.6.0 and its own. Seven rules of the server had a second branch for cluster version 0.5, which no simulation ran.
`promote` had a second way to question, order and retire nodes that cannot be suspended. A handler existed only to word a refusal for 0.4.0, and `@Key` and a counter did nothing.

## What was done

The oldest version that is spoken and written is 0.6. Everything that was ever stored is still read. Two rules of the ledger keep their old branch, since an old log must be applied as it was then.
A leader that finds an older ledger logs the upgrade to 0.6 in its first entry. All nodes that can hear it understand that.

Nodes of 0.5.0 fail the handshake. The hard case is a cluster of 0.6.0 whose upgrade was never finished: its nodes speak protocol 8, but its leader cannot log what a gateway of 0.7.0 sends.

| way to refuse it | verdict |
|---|---|
| By the client protocol that the peer offers, which shows its cluster version | A node of 0.6.0 with an empty disk offers the same, and would be shut out of a valid rolling upgrade |
| Refuse an old data folder without a flag | One more step for every old folder, and an empty node would still join |
| Halt on any entry of the leader's term that is marked 0.5 | A node that catches up across `upgrade finish` would halt wrongly |
| The same, only if that entry is the leader's last | Chosen. It halts before it stores the entry, and 0.6.0 opens its folder again |

## Tried with the real releases

On one cluster of three nodes, founded by 0.5.0:

| step | outcome |
|---|---|
| A 0.7.0 client, or one 0.7.0 node, beside 0.5.0 | Refused, with both protocol numbers and the advice to stop all nodes |
| One 0.7.0 node beside 0.6.0 at cluster version 0.5 | It halted with the advice. Started with 0.6.0 again, it caught up |
| All stopped, and started with 0.7.0 | Healthy at cluster version 0.6. A 0.6.0 client worked, a 0.5.0 client was told to upgrade, and `upgrade finish` passed |

The test against the real 0.6.0 found one thing that I had missed. A node of 0.6.0 that has not joined yet offers clients only protocol 7, and a new client took that for a final refusal. It now tries again, as for a node that is down.

A client of 0.4.0 is no longer told why it is refused. The node's log says so.
