# A commit's changes left out the kinds that read as a fallback

**Found by** an independent model tester.

**How it showed.** `changes(n, Equipment.class)` lacked a valve that `get` read as the `@Fallback`.

**Cause.** `ObjectCodec.isTypeOf` knew only the declared names.

**Fix.** An object of an unknown kind is listed if it reads as the fallback and has one of its fields, or the fallback has none. Index nodes never are.

**Test.** `FallbackTest.aCommitsChangesIncludeTheKindsThatReadAsTheFallback`.

**Cost.** An object does not name its sealed interface, so an unrelated record with such a field is listed too, as `get` would read it.
