# A member that was exported as bytes skipped the indexes

**Found by** a model review of the code.

**How it showed.** `ImportedBytesSkipTheIndexes`: a member with a 32-bit float was imported with the id of its old table, and no entries.

**Cause.** Export wrote whatever it could not encode back byte for byte as plain bytes, and import took all plain bytes for ordinary.

**Fix.** Export writes a member as a typed line if that loses no data. Import reads a member in a line of bytes as a typed line, so earlier files load. It refuses by line a member with CBOR that Keelson cannot write, as `copy` does.

**Cost.** Such a member gets Keelson's spelling. A file with a member that has a foreign tag cannot be imported until that line is rewritten.

**Test.** `TableTransferTest.aMemberInAnotherSpellingOfCborStaysAMember` and `aMemberWhoseIdsCannotBeChangedIsRefusedByLine`.
