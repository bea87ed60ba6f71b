# A table takes a record of another type

**What this left open is closed by [a table names its records](../decisions/a-table-names-its-records.md).**

**How it showed:** It was among the known issues. A program declared the root of a table of cables as one of trays, and added a tray. Other programs then threw on reading that member.

**Cause:** Only the handle has a type. The stored definition has none.

**Tried and undone:** The definition listed the records that Java created it for, and `create` and `add` refused a handle whose type had none of them.
An independent model tester created a table for copper cables, added fibres with a later program, and dropped copper from a third. That one could add nothing, for good. Release 0.5.0 allows it, and it is a right program, so the fix was worse than the bug.

**Turned down:**
- Letting the list grow with each program that adds a member. The program that knows both subtypes may never add one: it may only `put` fibres over copper, or use the bridge or release 0.5.0. The library then sees the same calls from the third program as from the mistaken one.
- Comparing with an existing member. It may be of a subtype that this program lacks, or be the stray one, and reading it adds conflicts.

What would work is a feature: a stored name for the sealed interface, which programs declare and keep.

**Tests:** `TableMembersTest.aProgramThatHasDroppedTheFirstSubtypeAddsMembers`. `aRootOfAnotherTypeAddsNoMember` is expected to fail.
