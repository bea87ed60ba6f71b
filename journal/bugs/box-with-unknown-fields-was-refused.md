# A box with UnknownFields was refused

**Found by:** An independent model tester. `BoxIndex.of` threw for a record that followed the advice on schema changes.

**Cause:** The component counted as a coordinate, and likewise as part of a composite key.

**Fix:** Boxes and keys leave it out, in Java and in Python.

**Cost:** None.

**Test:** `TableKeysTest.aBoxWithUnknownFieldsTouchesWhatItsFloatsTouch`, which failed without the fix.
