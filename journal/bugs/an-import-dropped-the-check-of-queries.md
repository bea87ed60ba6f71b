# An import dropped the check of an alternative's queries

**Found by** the model that first [carried alternatives over](an-import-lost-the-edits-of-alternatives.md). It was a known issue.

**How it showed.** Every imported edit that had queried a table clashed as `Unverified`. Once that was accepted, a colleague's new member no longer clashed.

**Cause.** An index's keys hold ids, and an import builds the index anew. So the recorded ranges and entries were dropped.

**Fix.** The export checks each result against its snapshot, and keeps only the range, widened until the order of ids plays no part (`PortableRanges`). The import scans that range in the new index, which has the same members, and records what it finds (`PortableQueries`).
Translating the entries instead would have had to sort them into other stripes.

**Cost.** A query that stopped among equal keys now rests on all of them. A result that had changed before the export clashes as `Unverified`, and not by its entries, but is checked again after that.

**Left.** A query is still dropped, with that clash, if widening adds over 10,000 entries. Parts of sets [came later](an-export-left-out-foreign-cbor-and-parts-of-sets.md).

**Tests.** In `AlternativesTransferTest`: `anImportedQueryIsStillCheckedByItsResult` and `importedQueriesClashJustWith...`.
