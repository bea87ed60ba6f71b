# An overwrite brought a deleted object back

**Fixed.** An independent model tester found it, as seed 7401680 of 10,000 new ones at `a7a079237`, and wrote the fix and the test. It needs no fault. By reading, 0.6.0 has it too.

**How it showed.** `overwrite` of an object that commit 35 had deleted was committed as 44.

**Cause.** `overwrite` reads only that its object exists, and the servers check that from the transaction's snapshot on. So a snapshot may not advance past the deletion of an overwritten object.
But the object was noted as overwritten only after the check that it is not one of the library's own. For a value over 8 KiB that check reads the roots. If those were not cached, the snapshot advanced, here from 30 to 42, past the deletion.

**Fix.** The object is noted before the check. If the check refuses, the note stays, which can only cause a needless retry.

**Test.** `OverwriteOfDeletedTest` fails on six seeds of six without the fix.

The 4,000 seeds that run with every change had never met it.
