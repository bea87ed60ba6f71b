# A copy rounded its numbers, or took its target's fields (K58)

**Found by** an independent model tester. The same with a time's offset, an absent number and an earlier version under one key was found while fixing it.

**How it showed.** An older tool moved or copied an instance, as the guide tells it to, and the copy had `float` digits, and 0 for an empty `Optional`.
`put(other, get(ref))` stored the source's fields beside the target's unknown ones.

**Cause.** Where an instance came from was remembered only if its object had unknown fields. And a copy was merged with its target, not with its source.

**Fix.** A read notes all that writing the value would not give back. Of any other object it remembers just that the instance was read.
An instance that replaces a record is stored as it was read, or refused if that would cost unknown fields (`Merge.lostToCopy`).

**Tests.** In `UnseenPartsTest`: `anInstanceTakesItsDigitsWhereverItGoes`, `anInstanceTakesItsDigitsOverAVersionWithItsKey`,
`aCopyKeepsATimesOffsetAndLacksTheNumbersThatItsSourceLacks` and `aCopyOfAnObjectWithoutUnknownFieldsDoesNotTakeThoseOfItsTarget`.

**Cost.** Each decoded object takes a weak reference, which the cache counts as 128 bytes. Nothing cheaper tells a copy from a new record once the transaction
that read it has ended. Objects that are read inexactly, or lack a number, now cost what those with unknown fields do.
