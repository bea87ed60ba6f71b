# An export left out foreign CBOR, and the check of part of a set

**Found by** the model that first [carried alternatives over](an-import-lost-the-edits-of-alternatives.md). They were known issues.

| how it showed | cause | fix |
|---|---|---|
| An alternative that wrote references in CBOR that Keelson cannot write was left out | New ids were put in by decoding and encoding, which would lose data | They are replaced in the bytes, and all else is copied (`ForeignCbor.relink`) |
| An edit that read part of a set clashed as `Unverified` | A set is ordered by id, so no range outlasts an import | The export adds the rest of the set to what it read. Its own ranges stay, so an earlier clash does too |
| An alternative in which 0.5.0 changed a root was left out, though a session could open it | The export did not look the replaced bucket up in the history | It does, if the edit was made in this database |

**Wrong guess.** That a set's record could not be widened, since it has gaps where unsaved changes hid entries. Only the unread ranges need to be added, and for those the committed entries are the truth.

**Cost.** Such an edit now clashes with any change to the set. Edits that move to new ids within a session use the same relinking, and so are no longer refused for such CBOR.

**Left.**

- A read is not widened by over 10,000 entries, since an edit holds them all on the heap. A digest in their place could not say what had changed, nor be kept up as the user accepts clashes, and would need a new kind of read in every session.
- An edit of 0.5.0 that read a root recorded only the bucket, and not the names that it looked for. So nothing can check it in a database with other roots.
- One that changed a root recorded the whole new bucket. Once the history has lost the old one, nothing tells which names it changed.
- One that wrote a table's definition as bytes names trees that an import builds anew. No edit of 0.6.0 can do that.

**Tests.** In `AlternativesTransferTest`: `oneWithCborThat...`, `anImportedQueryOfPartOfASet...`, `aReadOfPartOfASet...` and `anEarlierReleasesChangeOfARoot...`. Two more are expected to fail. The tests of what is left out now use an edit of 0.5.0.
