# Python's `create_all` put other types into a table

**Found by** an independent model tester. `tx.create_all(Pump, pumps, table=valves)` was committed, and nobody could list the valves any more.

**Cause.** The bridge checked the records that the handle named, and never the member. A handle for `Document`s named none.

**Fix.** `DocumentTable` checks the member's own type whenever one is created or added. A program's other subtypes count only if the member is one of them, which `ofSubtypes` states.

**Cost.** A program that creates a subtype which the table was not declared for must name its subtypes, or call `addMemberTypes`.

**Test.** `test_table_keys.py`, `test_a_table_goes_by_the_type_of_the_member_whatever_the_handle_is_for`.
