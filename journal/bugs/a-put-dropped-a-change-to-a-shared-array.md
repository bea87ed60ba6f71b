# A put dropped a change to a shared array

Two independent model testers found it. A dialog made its new record around the old one's `double[]`, moved a point, and called `put(ref, from, to)`. The save succeeded, and the point was not stored. An `EnumSet` did the same.

**Cause.** The change was in both values, so `FieldPuts` took the field for untouched and kept the stored one. Only the Javadoc warned.

**Fix.** Python's rule. If the two values have a mutable object in common anywhere in a field, and that field of `from` is not as stored, the put throws `StaleValueException` and says to copy it.
Mutable means an array, an `EnumSet`, or a collection that is not one of the JDK's immutable ones, at any depth.

**Turned down.**
- Storing the shared value. It is just as likely to be an old one, which would undo a colleague's change.
- Noting a digest of every array that a read hands out. That is exact, but puts a weak reference and a hash on each read of geometry.
- Refusing whenever a mutable field is not as stored, shared or not. A program could then never rename a curve whose points a colleague has moved.

**Cost.** A wither that shares an array is refused after a colleague has changed that array, even if the user changed another field. `clone()` avoids that.

**What the library cannot know.** A program that changes the array in `from` and only then copies it into `to` passes two separate, equal arrays. These are the very arguments of a program that read that array before a colleague changed it, and must succeed.

**Test.** `PutFromToTest.aChangeToWhatBothValuesShareIsRefused`.
