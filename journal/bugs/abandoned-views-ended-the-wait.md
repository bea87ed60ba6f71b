# Abandoned offline views kept commits from waiting for the picture

**Found by** a model's stress run of [another fix](index-split-unreadable-offline.md).

**How it showed.** A laptop kept drawing from new offline views and committing, while a colleague changed large cached objects. On a sound link, up to four views in five lacked one of those.

**Cause.** A commit does not wait for a picture that has no room to last. Any dropped version counted as a lack of room, also one that only old views had needed, and those have [a share of their own](abandoned-views-pushed-out-picture.md).

**Fix.** Only a version that the picture needed counts.

**Test.** `WholeCacheTest.aCommitWaitsForThePictureAlthoughAbandonedViewsHaveLostVersions`.

**Cost.** None beyond the documented wait.
