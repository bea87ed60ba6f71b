# A repair that asked for nothing halted the peer

**Found by** a model that read `Replica` for states in which it could wait for ever. A scripted test then showed it. It has not been seen on real nodes.

**How it showed.** A replica had fetched the writes that it lacked, and waited for room to apply them. When the room came, it sent a peer a read of no versions, and the peer halted with an `ArrayIndexOutOfBoundsException`.

**Cause.** One step asked twice whether the disk had room, and another thread measures that. If the answers were no and then yes, the step went on to fetch what was missing, which was nothing.

**Fix.** A decision that is repaired is not asked for. A decision that a checkpoint completes now also gives back its repair's memory, like any other. No script was found that shows harm from that.

**Test.** `FullDiskGuardsTest.aRepairThatWaitsForRoomEndsWheneverInAStepTheRoomComes`. **Cost.** None.
