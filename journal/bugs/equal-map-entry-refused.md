# A map entry that equalled the stored one was refused (K63)

**Found by** an independent model tester.

**How it showed.** An older tool added a deck to a map of lists, and wrote the other deck's list as it was. The write was refused.

**Cause.** Only a record's fields were tested for being unchanged, and not a list inside a map.

**Fix.** Every list is tested, wherever it is. The test is that of [guessed-pairs.md](guessed-pairs.md), so several rebuilt records that differ in unknown fields need a `@Key`.

**Test.** `UnseenPartsTest.aMapEntryThatIsEqualStaysWhileAnotherChanges`.

**Cost.** None.
