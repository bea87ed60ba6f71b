# A query missed members that had its default

**Found by:** A model review of the code. Members that lacked a field were not found under a default that only the query's record declared, or that was a reference. A default that only the index had gave members that the query read as empty.

**Cause:** The index's defaults decided. A reference was never stored as a default, since imports change ids.

**Fix:** The query's declaration decides, by the rule of [an index of 0.5.0](an-old-index-missed-members.md). If its default may be in the range, it also reads the members that have no entry. The same code sorts doubles that an index of floats cannot order, which was a refusal.
A default reference is stored as a plain id, which no import changes, just as none changes the program's constant. An index that restricts does not store it, or an import would fail on a dangling id. Its queries are right all the same, but if it is also unique, only stored references count as twins.

**Cost:** Such a query reads the whole index and the list of members, and for a nested field every member. In a transaction or a followed query, that can pass the limits and be refused. `addIndex` ends the cost. Speed was not measured.

**Tests:** `TableKeysTest.aDefaultThatOnlyTheQueryDeclaresIsFound`, the seeded test in `IndexVariantsTest`, and Python's `test_a_member_that_lacks_a_reference_has_its_default`.
