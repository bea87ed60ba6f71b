# All mirrors gave up their state for values that were dropped

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** During an outage of the link, the main site replaced more than its history holds. The link returned, and the main site was lost during the catch-up. Three running mirrors, each of which had had a whole state, could not take over.

**Cause.** There are two ways to give up a whole state, and [the order of copying](../decisions/catching-up-in-two-groups.md) guarded only the snapshot. Here the log still reached the mirrors, and each passed over the dropped values as soon as it heard that they were gone. A neighbour that had taken a snapshot gave the same answer, so those that kept the last cut could lose it by asking that one.

**The fix.** An entry whose values are gone stays incomplete until `CopyOrder` lets the node go ahead, and the node says meanwhile that it waits.
With zones, a node may have no shard whose values are gone, and yet be held up by one that waits. It then asks `CopyOrder` too, and either waits with it or applies one entry more, which leaves that node behind. Without this the first zone could never finish.

**The price.** Such a catch-up has two rounds, as one after a snapshot has, and the same limits. The mirror that went ahead halts after a take-over from the earlier state.

**Test.** `DroppedHistoryTest`, whose three cases fail without the fix.
