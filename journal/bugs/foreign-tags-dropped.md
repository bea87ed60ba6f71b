# A typed write dropped another program's CBOR tags

**Found by** an independent model tester.

**How it showed.** A field that another program had tagged, say as a time, became a bare number when a typed write changed some other field.

**Cause.** The tree that a merge works on has no tags.

**Fix.** A typed write over such an object is refused, with the field and the tag. It can still be read.

**What stays.** A copy of it in a new object has the values without their tags.

**Test.** `StoredFormTest.aWriteDoesNotDropAnotherProgramsTags`.

**Cost.** Such an object must be rewritten as bytes first.
