# An alternative took edits that it could not merge

**Found by** an independent model tester, in plain use.

**How it showed.** A thousand edits of a hundred new objects each were confirmed, and `save` threw "A transaction writes at most 100000 objects". Only discarding work helped.

**Cause.** A merge also deletes the alternative's own objects, and nothing counted them. A session's file had the same mistake with its seals.

**Fix.** An edit is refused unless the merge has room for the objects that a rewrite would leave. A merge that has no room for the present ones rewrites first.
Counting the present ones at each edit would refuse too early, since each edit of over 8 KiB has its own.

**A new tester broke it.** If that rewrite was in doubt, `save` threw `InDoubtException` although nothing was saved, and `resolve` knew of no such save. It now throws `UnavailableException`. `AlternativeClaimsTest` has the case.

**Cost.** An alternative holds four objects fewer for each MiB of its edits. One that 0.5.0 filled to the very limit must still give up an edit.

**Test.** `AlternativesTest.theEditsThatReturnedBeforeOneWasTooManyCanBeMerged` fails without the fix.
