# An export and import lost the edits of alternatives

**Found by** a model review of the promises. The commands [only named the loss](an-export-lost-alternatives-silently.md).

**Cause.** An alternative is plain bytes full of ids, and an import gives new ones.

**Fix.** Export writes each as one typed object, which has the edits and lists every id twice, as a number and as a reference. The import's usual work on references then gives the mapping, also for objects that the edits create.
It renumbers the edits, and adds the alternatives in the commit that sets its roots. A read is current if the imported object, with the old ids put back, has the digest that the edit read (`PortableEdits`).

A query of a table or of part of a set is a range of keys that hold ids, and has no counterpart. Such an edit clashes as `Unverified` until the user keeps it. It is not checked after that. Queries of tables [were carried over later](an-import-dropped-the-check-of-queries.md).

**Wrong guess.** The copier's `relink` was taken to change every reference. It skipped a table's own objects, so a table that an edit created could not be merged.

**Cost.** Exports have format 4, since 0.5.0 would import these objects as ordinary ones. The directory now has only the names of those that are left out.

**Left.** [Large ones](an-export-left-out-large-alternatives.md) came later. One whose bucket of roots from 0.5.0 cannot be told by name is named and left out. Ids in plain bytes go stale, as in any export.

**Tests.** `AlternativesTransferTest`.
