# The version of a structure missed its parts

Found by a model review of the code. For the id of a spread sum, or of an index or set that had split, `View.version`, `History.versions` and `keelson log ID` left out most changes.

**Cause.** They looked at the root's object alone, and most commits write only a leaf or one part of a sum.

**Fix.** A structure's version is the newest among its parts (`StructureParts`). A deleted part needs no search, since its parent changes with it.
- `version` reads the committed parts, beneath the transaction's own writes, so they are validated too.
- `versions` goes back a commit at a time, and reads again only the parts that this changed.
- `log --follow` does the same forwards, and so learns of new nodes.
- The library's own checks ask for one node's version, through `StoredVersions`.

**Wrong guess.** That only a part names a root. An index's root names itself.

**Cost.** `version` of an index reads all of it, and an update that calls it conflicts with any change of that index. `versions` takes about two round trips for each change of a part.
A value that the server withholds may be a large root, so `version` fetches it once, and then remembers that the object is ordinary, for up to 16,384 pages.
Offline, `version` of such an object throws `UnavailableException` if its value is not cached and it is not remembered. A table's id still stands for its definition alone.

**Tests.** The four on versions in `HiddenPartsTest`, of which three fail without the fix and one guards against fetching large values, and `LogOfAnIndexTest`.
