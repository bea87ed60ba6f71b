# Commits that delete elsewhere take a full node past its limit

**Found by** an independent model tester, as a lead from reading the code. It is still open.

**How it shows.** `DataMovesOntoAFullDisk`: each commit deletes an object on one node and enlarges one on another, which is full. That node's folder reached 111 MB with a limit of 64 MiB.

**Cause.** `Savings` weighs a commit over all its shards, and a full replica takes any commit that shrinks the whole.

| option | why not |
|---|---|
| Weigh for each full node, over its shards alone | The nodes of a balanced cluster fill up together. A deletion that also adds a few bytes on another node, such as an audit entry, would be refused, and such a program could never free room |
| Take only plain deletions once a part of the reserve is gone | A typed deletion also rewrites a parent or an index, so it would be refused just when it is needed, as on a disk that another program has filled |

**What would fix it.** Both together: a replica that has used part of its reserve takes only commits that shrink its own node. That needs a second mark in `Stage` and `Piece`, a second weighing, and a measure of how far a disk is past full. It was not built.
