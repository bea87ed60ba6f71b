# A copy joined two keys of a map

**Found by** an independent model tester of [the copy that shares a catalogue](a-copied-ship-duplicated-its-catalogue.md), before its release.

**How it showed.** A ship listed 3 of an article in a `Map<Ref<Article>, Integer>`. The catalogue moved into its area, and somebody added 2 of that article from the new one. `area copy --share` succeeded, and no program could read the copied map. A `Set` with both could be read, but not modified. With two different articles all was well.

**Cause.** Until then a copy gave different ids to different objects. Now an original and its counterpart get the same.

**Fix.** The copy stops, and names the object, if it would make two elements of a set or two keys of a map equal. Lists and fields may hold both, and a `RefSet` keeps one.

**Turned down.** Joining the entries: nothing says whether to add the values or to keep one. Refusing every object that refers to both: a list of fittings may well do that.

**Cost.** A scan of each object's references, in a copy that uses a counterpart. Only an object that refers to both is decoded again.

**Test.** `WorkInAreasTest.articleBesideItsOriginalStopsTheCopyOfASetOrAMap`.
