# Parked commits kept any amount of read sets

**Found by** reading every queue of the node for a bound by count.

**Cause.** Up to 16,384 commits wait at the sequencer for reservations. Their writes were bounded, but each keeps its read set too, of up to 32 MB. Only the gateways' credit limited that, and it grows with the cluster.

**Fix.** Past 2²² pages in all, a commit that would wait for a holder is refused as overloaded, and its client tries again. [One bound on their bytes](waiting-saves-fill-a-small-heap.md) has since replaced that.

**Test.** `ParkedCommitsTest`.
