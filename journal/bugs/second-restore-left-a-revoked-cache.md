# A second restore left a revoked cache

**Found by** an independent model tester. It came from [an earlier fix](another-database-erased-a-cache-file.md).

**How it showed.** A promoted restore was replaced by another of the same original. A revoked laptop that had last worked with the first was told so, and kept its cache file.

**Cause.** A database named only itself and its originals as those whose caches must go.

**Fix.** `promote` notes each promotion in the cluster's folder and those that its authority came through. It also notes in the rehearsal's source the siblings that it finds there or running (`Siblings`). Nodes name every database in the source, and backups pass it on. Erasing whenever two databases share an original was not built: a cache file does not know its database's originals.

**Cost and limits.** One more file, `authority/promoted`. A sibling that is stopped, and that 0.5.0 or an unrelated copy of the folder promoted, is not named. Nor is any by a rehearsal whose cluster version is 0.5.

**Test.** `PromotionGapsTest.aRestoreErasesARevokedCacheOfTheRestoreThatItReplaced`.

## A sibling that nothing names

A restore's notice now also lists its nodes' addresses. If those are most of the client's own, the client erases its file, whichever database that is of. A client that was not revoked would discard the same cache there, by the same rule (`IdentityCheck`).
Keeping a database's originals in the cache file would not have helped, since the files in question are from 0.5.0.

It costs one droppable field in client protocol 8.
`PromotionTest.aRestoreErasesARevokedCacheOfASiblingThatNoFolderNames` shows the fix.

## Aliases

That fix left a known issue: a client that knew the nodes only by aliases matched none of the listed addresses. It had copied half of `IdentityCheck`'s rule, which also counts the addresses at which a database has answered.
The client now counts those at which one restore has told it that it is revoked, and both decisions share one method. It costs nothing. `PromotionTest.aRestoreThatIsReachedByAnAliasErasesThatCacheToo` shows it.
