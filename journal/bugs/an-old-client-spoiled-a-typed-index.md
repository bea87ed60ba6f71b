# An old client spoiled a typed index

**Found by:** An independent model tester, before release. A 0.5.0 tool's `addIndex` erased the types and defaults of a table's other indexes. Its writes left stale entries, and took a unique key twice.

**Cause:** Definitions had gained types and defaults without a new format. 0.5.0 passes over fields that it does not know, and derived other keys.

**Fix:** Definitions have a format (`TableFormat`), and a later one is refused. 0.5.0 checks no number, but refuses a table with an index of an unknown kind. So a definition begins with such a one wherever 0.5.0 would derive other keys, or would take two indexes for one, whereupon its `dropIndex` leaked a tree. Its message quotes that kind, which names the release needed.
New tables get format 2 once the upgrade is finished. A table of format 1 keeps that until old clients are shut out. Writers no longer look for entries that 0.5.0 may have left under other keys.
A builder knows its index by roots and state, since 0.5.0 may still erase types that change no key.

**Rejected, on paper:** Converting at any `addIndex` would let one new program's start lock all old ones out of their tables. Refusing 0.5.0 every new table would do so for texts, references and boxes of doubles, which it keeps right.

**Cost:** A transaction that creates a table, or adds an index to one of format 1, asks a node for its status: two round trips. 0.5.0 cannot read a table that it could spoil, nor delete members of those that it restricts. Speed was not measured.

**Tests:** `TableFormatTest`, which pins both layouts, and `OutfitSamplesTest.tablesKeepTheirFormatUntilOldClientsAreShutOut`, on folders that 0.5.0 wrote.
