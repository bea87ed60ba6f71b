# An imported query missed an edited file

**Found by** an independent model tester, in [the fix that carried queries over](an-import-dropped-the-check-of-queries.md), before its release.

**How it showed.** An alternative counted two valves on a deck. A third was moved there in the export file. After the import the alternative saved its count with no clash.

**Cause.** The import ran the query again, and recorded whatever it found as what had been read.

**Fix.** The export keeps a digest of each range's entries. The import computes it again with the old ids put back, and the edit clashes as `Unverified` if it differs.

**Cost.** The export lists the id of each member in those ranges, and both sides scan them once more.

**Test.** `AlternativesTransferTest.anImportedQueryClashesIfTheFileHasOtherMembersInItsRange`.
