# Commits that delete elsewhere take a full node past its limit

**Found by** an independent model tester, as a lead from reading the code.

**How it showed.** Each commit deleted an object on one node and enlarged one on another, which was full. That node's folder reached 111 MB with a limit of 64 MiB.

**Cause.** `Savings` weighed a commit over all its shards, and a full replica took any commit that shrank the whole.

| option | why not |
|---|---|
| Weigh for each full node, over its shards alone | The nodes of a balanced cluster fill up together. A deletion that also adds a few bytes on another node, such as an audit entry, would be refused, and such a program could never free room |
| Take only plain deletions once a part of the reserve is gone | A typed deletion also rewrites a parent or an index, so it would be refused just when it is needed, as on a disk that another program has filled |
| Measure how far the disk is past full | A node whose limit was lowered is far past it from the start, and would refuse the first audit entry |

**Fix.** `Savings` also works out what the commit adds to each node, and its staged writes carry that (`Saving`). A full node counts those bytes (`Loans`), and takes them up to the margin by which
other writes may overshoot: 1 GiB, or a twentieth of a small disk or limit. Past that it takes only commits that add nothing to it, until it has room again.

**Test.** `FullDiskGuardsTest.fullNodesTakeOnlyTheirMarginFromCommitsThatDeleteElsewhere`.

**Still open.** A transaction that leaves less data can now be refused, if it would take a full node past that margin. That breaks the promise that such transactions commit, as `DeletionThatAddsElsewhere` shows.
The manual first gave the refusal as the rule. It is now a known issue, and the promise stands.
Where another node has room, the full node's replica moves and the commits pass unaided: 80 of them took 1.5 s on two real nodes with one copy, and 60 took 3.9 s once the other node's limit was lifted after a refusal.
Where no node can hold the shard, its bytes have nowhere to go but past the limit, so one of the two promises must give way. The refusal loses nothing.

**Cost.** The count is in memory, so a restart lends the margin again, though never over a quarter of what is free. Weighing may read more, and `Stage` and `Piece` have changed within protocol 6.
