# An imported alternative clashed over spelling

**Found by** an independent model tester.

**How it showed.** Every edit that had read a record with a `BigDecimal` clashed after an import. So did others once a tool had sorted the file's keys.

**Cause.** A read counted as current only if the imported bytes had the digest that it had read. But an import stores 19.99 as a double. Edits of 0.5.0 have no digests at all.

**Fix.** The export decides whether a read is current, by its version if it has no digest. It then records the digest of the value in one spelling (`CanonicalValues`), which the import compares.

**Not built.** Taking the export's word alone. A value that somebody has corrected in the file would then be overwritten by the merge, with no clash.

**Left.** An edit of 0.5.0 that read a root still clashes as `Unverified`, since it does not say which root.

**Test.** `AlternativesTransferTest.anImportedReadClashesWithAnotherValue...`.
