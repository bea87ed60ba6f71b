# A slow holder made the cluster give up its history

**Found by** an independent model tester, on real processes. The journal had named a second of silence as a way to lose history, [twice](every-replica-gave-up-a-version.md), and [thought](a-leaver-had-the-only-copy.md) that most replicas had to be slow.

**How it showed.** A version was left on one replica, which returned with a slow fsync, slow reads or passing read errors. Within seconds the horizon passed that version, and so all earlier history, and an open snapshot ended.

**Cause.** Piecing a stretch together used the read of a replica's repair. That read must not wait, so it gives the best answer so far: after a second, at once if the holder is judged slow, and when the holder says "not ready". The fetch took that for "no node has it", and so it did any failure of the read.

**Fix.** A fetch of the history ends as gone only on `TOO_OLD`, and a read gives that only if every node that it asked has said so.

- `PiecedAnswer` ends an answer before the first version that it lacks. A node that withholds the very first one has said no. Any other result is asked again.
- A replica that has applied a commit and lacks the object altogether says `TOO_OLD`. It said "not ready", which is why that had counted as no.

A repair still goes on with a gap beside a silent holder. That gives nothing up, since the floor or the replay window keeps the decisions until the gap is filled.

## The same mistake elsewhere

Everything that leads to `Command.Horizon` was read: wishes, notices of room, and losses. Only losses rest on what peers say. Four more ways were found, by reading.

| where | what it took for "no" | fix |
|---|---|---|
| A holder returns within the replay window, and lacks one write in it | No peer answered for 3 s, so it dropped the rest of the window, with the only copies of later versions | It turns to copying, and applies the rest of what it holds |
| A holder stays up, but its backlog passes its bound, or has no room | It jumped to the floor without looking at the window | It goes through the window as after a restart |
| A recheck of something that was gone, with a holder unasked or an offer withdrawn | If nobody answered, it kept "gone" and forgot both reservations | Silence leaves the last verdict as it was |
| Many exact versions are looked up at once | The search left out patches, so a node denied what it had fetched | It searches them too |

**Wrong guess.** The first script for overlapping gaps passed on the old code. One holder could still hear the other, and so had no gap.

**Cost.** A hole stays open, and the cluster says that it is fetching history, until its holder answers or is drained. A node of 0.7.0 that is copying on a full disk never says no, so the same holds until it has room or is upgraded.

**Tests.** `SilentHolderTest`, whose three scripts all lost the history before: overlapping gaps, and the first two rows. `ShardReaderTest` has each kind of answer. The last two rows have no test of their own.
