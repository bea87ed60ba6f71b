# A restore leaps past the take-overs that its backup cannot know

**This holds.** It replaces the size of the leap in [promotion](promotion.md#numbers).

## The problem

A restore went on 1 to 35 billion past its backup, and a take-over about a trillion past its last commit. So a restore of a backup from before a take-over [numbered backwards](../bugs/a-restore-numbered-backwards.md), and its own first take-over
resumed at the very number that the original's had. Of two restores of one backup, the later was the lower half of the time.

## The options

Only the chosen one was built. Numbers stay below 2⁵², about 4,500 trillion.

| option | why, or why not |
|---|---|
| Refuse numbers above the newest as too old | It helps a follower, but numbers would still repeat, and sessions' files compare them |
| Start from the time of day | A century allows 1.4 million numbers a second, so a take-over's leap is 8 days, and restores within those would be out of order. A wrong clock uses up the range |
| Start from the new nodes' numbers, which never repeat, and which every take-over and restore uses up | Exact, but large clusters and rehearsals' leaps of node numbers exhaust the range, and a cluster without TLS starts at 1 |
| Note every restore in the cluster folder | Weekly rehearsals would use up the range in four years |
| **Leap 17 to 34 trillion past the backup, and past every promoted restore that the cluster folders note** | Chosen. The folders already note promotions, for page numbers |

That leaves room for 16 take-overs since the backup, each of which needs a newly filled second site. Near the top the leap shrinks to an eighth of what is left. `LeapTest` makes 250 restores of restores.

## What it costs

A restored database's commit numbers have 14 digits and not 11, and take 7 bytes as a varint and not 5.

## What is left

A rehearsal has leapt before it is promoted, so [a promotion may have to leap again](../bugs/a-promotion-numbered-backwards.md). Take-overs are [now noted in the folder too](../bugs/a-reopened-shard-repeated-ids.md), and pages follow the commit numbers.
