# A mirror confirmed what a restart lost

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** Mirrors stored their checkpoints more slowly than a bulk load arrived, and restarted after the main site was lost. With two slow mirrors of three, `take-over` succeeded without 20 commits that `awaitSecondSite` had confirmed. With three it refused, and `salvage` lacked the last 236.

**Cause.** A mirror applied the log however far its replicas lagged. The log carries the floors, which say what the *main* site has stored, and the feed forgets the decisions below them. A checkpoint then had a replica below its floor, without the decisions that lead on from it. The running mirror had them in memory, and called the shard whole. After a restart it was a copy.
`TakeOverPlan` ended the log at the furthest whole mirror, and did not ask what the others might have confirmed.

**The fix.** A mirror applies an entry only once its replicas have applied the one before (`Shards.keepsUpWithLog`), so no floor passes a replica that has its writes. [The decision](../decisions/a-mirrors-log-waits-for-its-replicas.md) has the other options. Looking for other ways in which a restart undoes a confirmation gave these:

| way | what was done |
|---|---|
| The same backlog outlasted a take-over or a switch-over, and a power cut at the new main site then left a shard with no whole replica | The rule goes by the *applied* topology, so it holds until the entry that swaps the sites |
| After a switch-over, the old main nodes confirmed commits while their checkpoints still had them as main nodes. Restarted without a leader, they applied nothing and had no whole shard | A shard counts only once a stored checkpoint has the node as a mirror |
| A restarted mirror called a shard whole only at a tick at which its queue was empty | A queue whose writes are all staged counts |
| It held only its checkpoint's entry until its first sync, which a slow disk can delay past a take-over's question | What is replayed counts at once |
| The offer of a snapshot whose last entry a mirror had logged made it apply up to there, with or without the values | It does not |
| `Tail` did not skip commit numbers at a take-over's entry | It does |

The last four come from reading, and have no test of their own.

A take-over also refuses if most mirrors of every shard are past its end, and each of those is whole or has restarted. That covers the folders that 0.7.0 left in this state, and causes that we have not found. `--gone` overrides it.

**Wrong guesses.** Two of the tests first passed on the old code. One read only a shard that had no backlog. In the other, the dead leader's last messages were still on the link, and told the restarted nodes what was committed.

**The price.** A slow mirror falls behind, and `awaitSecondSite` waits for it. A mirror takes a step for each entry with commits, where it took one for up to 256 KiB of entries. After a switch-over the second site is ready one checkpoint later. A new site that restarts while two mirrors make their first copy may need `--gone`, though nothing was confirmed.

**Tests.** `SlowMirrorsTest` and `TakeOverPlanTest`. The random runs with two sites now delay checkpoints and then cut the mirrors' power: 3 of 100 seeds failed on the old code, and none of 150 with the fix.
