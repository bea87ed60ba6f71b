# An export lost alternatives and unfinished indexes without a word

**Found by** a model review of the promises.

**How it showed.** Export and import exited with 0 and never mentioned alternatives. In a database with alternatives of its own, not even the names arrived. An index that was being built was dropped too.

**Cause.** An alternative is plain bytes full of ids, and an import gives new ones. A detached definition has only ready indexes. The directory also still lists merged alternatives, which an import would bring back as names.

**Fix.** Both commands name each alternative, and export names each such index (`Omissions`). Export takes ended alternatives out of the directory. **The edits are still not carried over.**

**Considered, and not built.** Renumbering an edit means translating what it read as well as what it wrote: digests of values that hold ids and are no longer stored, leaves of indexes that the import builds anew, and ranges of keys that are ordered by id. Replaying only the writes would let an alternative merge without its clashes. A refusal would stop every nightly export while anyone has an alternative. A backup keeps them.

**Cost.** None in format: the names come from the directory, so files of 0.5.0 are covered, though those may name merged alternatives too.

**Test.** `AlternativesTransferTest.exportAndImportNameThoseThatTheyCannotCarryOver`, `DataCommandsTest.anExportNamesAnIndexThatIsStillBeingBuilt`.

The edits are [carried over now](an-import-lost-the-edits-of-alternatives.md).
