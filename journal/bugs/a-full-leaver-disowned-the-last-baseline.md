# A full replica disowned the last copy of a baseline

**Found by** the simulation, in seed 1726 at `fd6208ad`.

**How it showed.** A shard with one replica moved off a disk that another program had filled. Once there was room again, the old replica was released, and the baseline was gone.

**Cause.** The old replica had restarted and fallen behind, with no room to catch up. In that state it tells peers that it lacks what they ask for, so that their moves need not wait for it. It said so of a baseline that it held.
Its successor believed that for 30 s. The old replica recovered within that time, and a sound replica that has been asked may go.

**Fix.** For a baseline that it may hold, such a replica answers that it is not ready. And a sound former replica that says it has all baselines stays while a replica lacks one.

**Wrong guesses.** Retention was suspected first, since it had just changed. Printing the spans showed that the pinned one never went.
Three scripts then passed without the fix. The replica gives up its backlog only once the horizon has passed it, so the script needs a short history.

**Cost.** A move waits for a full node if no other has the baseline.

**Tests.** `BaselineOnAFullLeaverTest`, which failed before the fix, and a case of `HistoryInAMoveTest`. It was not tried on real processes.
