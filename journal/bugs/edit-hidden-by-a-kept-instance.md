# An edit lost unknown fields if the old instance was kept too (K60)

**Found by** an independent model tester.

**How it showed.** An older tool replaced a pipe's spec by an edited one, and filed the old instance under earlier revisions. The pipe lost its material.

**Cause.** A record that turned up elsewhere in the object counted as moved, so the one in its place counted as new.

**Fix.** A record that is built for a field, list or map entry is refused if one of its type with unknown fields has left that place, or if one there has its key (`Merge.vacate`).

**What stays.** A list without keys that keeps all its instances and gains a record has had an insertion. An edited copy beside its original is the same value
with the same instances, so only refusing every insertion could catch it.

**Test.** `UnseenPartsTest.anEditIsNotHiddenByKeepingTheInstanceThatWasRead`.

**Cost.** Moving a record without a key out of a list, and adding a new one to that list, takes two `put`s.
