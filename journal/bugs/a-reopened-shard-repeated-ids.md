# A shard that was opened again could repeat a lost one's ids

**Fixed for ids, until the page numbers go round. The shard's number still repeats.** Found by reading, as what [an earlier fix](a-promotion-numbered-backwards.md) had left.

**How it showed.** A take-over or a restore lost the opening of a shard. The next shard got its number, and began at a random page in the same range. So a lost object's id could name another.
Two siblings came from reading. A restore and a take-over leapt an *existing* shard's pages by amounts from one range, so the restore of a backup from before a take-over could land among that take-over's pages. And after more than 16 take-overs, the restore of an earlier backup could number its commits backwards.

**Cause.** Pages leapt only where the successor knew of the shard, and only past what it knew.

**The fix.** Commit numbers already go past every lost history, so pages follow them. Once the numbers have leapt, no shard hands out a page below a floor that rises with the commit number (`PageNumbers.floor`). It begins above every random start, and a take-over raises it by 2²⁵ pages or more.
The floor needs nothing stored, so it also holds for old backups, for a standby's second leap, and for restores that share a folder. A shard that is above the floor still leaps by itself, and a restore's leap now covers 16 of a take-over's.

`take-over` notes its number in the cluster's folder (`TakeOverNumbers`). A restore and a promotion go past that, so the 16 count only take-overs that no folder notes.

| option | why not |
|---|---|
| Skip shard numbers | The lost history may have opened any number of the 8,192, and 500 areas open 500 in moments. No skip is sure, and a likely one lasts for 16 recoveries |
| Open a shard only once the mirrors have it | Commits would wait for the second site, and a backup still would not know |
| Begin a new shard at the highest page of all | Each start adds a term's leap, so 500 lost areas climb past a restore's leap |
| Give each history every n-th stripe of pages | No leap need be guessed, but the stripes run out as soon, and a rollback's chance of a repeat grows n times |
| Refuse pages above the next floor, so that no bound is assumed | Every term leaps, so all shards would be used up after 64 elections |

Only the floor was built.

**The price.** A shard has 2³⁴ pages, which bounds any such rule.

- A take-over is sure to clear 2²⁵ pages that a shard handed out in the lost time, where it was 2²⁶. That is 33 million, or a hundred full shards. A restore still clears 2²⁶ beside its 16 take-overs.
- Shards are used up after about 9 restores or 220 take-overs, where it was about 40 of either. Others then open, and the floor goes round. From then on only chance keeps a new shard off a namesake that was lost before the first recovery.

**What is left.** Shard numbers repeat. `LostShardNumbersTest.noShardGets...` stays an expected failure, and the first two rows say why no fix is possible while commits do not wait. A lost id in another area's shard is refused as that area's, and not reported as absent.
The floor's going round, and over 16 take-overs that nothing tells of, are open too. `PageNumbersTest` and `LeapTest` have an expected failure for each.

**Tests.** `LostShardNumbersTest.aShardThatIsOpenedAgain...`, and `NumbersAfterRecoveryTest`, of whose five cases four fail without the fix. The fifth restores shards that are used up. `PageNumbersTest` has the arithmetic.
