# A long absence lost the last copy of some versions

**Found by** a model review, as what [the floor's wait](the-floor-did-not-wait-for-a-lagging-replica.md) had left open.

**How it showed.** A had copied a shard and was fetching the history that it had missed. B had crashed before its checkpoint, and C lost its disk. If B stayed down for over half a million commits, the history afterwards began at A's copy. It was shown in the simulation, with that bound lowered to eight.

**Cause.** B had the versions only as staged writes, and needed their decisions to apply them. The ledger kept decisions only above the floor, which could not wait for ever.

**Fix.** What B needs does not grow: it is the decisions from the old floor to the end of the hole. When the floor passes versions that most replicas lack, the leader logs that range as the shard's *replay window* (`KeepDecisions`).
A replica that returns within the window applies it, and only then jumps to the floor. The window ends once a majority has saved those versions, or every node that might have them has said no or is removed for good.

| option, rejected by reasoning | why not |
|---|---|
| Hold the floor without a bound | A dead node would exhaust every heap |
| B applies the decisions in its own log | Some of its staged writes were decided after its crash |
| B reads the commit log | Its records lack the key of the staged writes |

**Cost.** The ledger may keep twice as many decisions while such a node is away. A new log command and new fields, so it holds only after `upgrade finish`.
A shard has one window at a time. A replica gave up the rest of it if it lacked one of its writes and had no room for it, or no peer answered for it. [That lost history too](a-slow-holder-lost-the-history.md).

**Test.** `HistoryUnderThreeFaultsTest`. Three of its cases failed before. It was not run on real nodes.
