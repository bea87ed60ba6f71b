# Another database erased a cache file

**Found by** a model. It was a known issue of 0.5.0.

**How it showed.** A client reached another live database of the same authority, which had revoked its name, and erased its cache file.

**Cause.** The notice named no database.

**Fix.** It names the sender's database and those that it was restored from, so a promoted restore still erases a revoked laptop's file. Site nodes follow the same rule, with no test of their own.

**Cost and limits.** One droppable field in client protocol 8. With a node or a client of 0.5.0 the file is erased as before.

**Test.** `PromotionTest.onlyItsOwnDatabaseOrARestoreOfThatErasesACacheFile`.
