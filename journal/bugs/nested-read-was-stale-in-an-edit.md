# A nested read was stale in an edit

**Found by** a model's review of the promises.

**How it showed.** An edit read an object, a colleague changed it, and the edit then called `read`. That showed the state before the colleague's acknowledged commit, and the edit returned it to its caller.
After 10 s the `read` threw `ConflictException`. A `read` is promised to take its place between its call and its return, and never to fail for a conflict.

**Cause.** [An earlier fix](nested-read-saw-another-state.md) made every nested read a view of the run around it, also of one that cannot move to the present.

**What cannot be had.** Once a run has seen a value that an acknowledged commit replaced, a read of that object gives the old value, gives the new one, or does not return.
So it is stale, shows the run two states, or fails. Each kind of run gets the choice that its promises allow:

| run | choice | why |
|---|---|---|
| An update that has lost | The old value | It is thrown away, and such a run is promised a snapshot that "may be old, but is never mixed". Nothing of it reaches the caller, and the run that stands has only current reads |
| An edit | The new value | It runs once and its result is returned, so the promise of `read` holds. The edit's own snapshot stays unmixed. If it has lost it clashes, and is never saved without a `redo` |

**Fix.** In an edit that cannot move, a nested read is a transaction of its own, and the edit records what that read. In one that can move, it is still a view of the edit.

**Not taken.** Running the edit again, since it is promised to run once. Failing the edit, which loses the user's work where a clash can be redone.

**Tests.** `NestedCallTest.aNestedReadSeesThePresentInAnEditThatHasLostAndThatEditClashes`, the three after it, and `noNestedReadIsStaleInAnEdit`. The first and the last replace two that expected the stale value.

**Cost.** One more round trip for such a read. An edit that clashes can again have been computed from two states, as in 0.3.0.
