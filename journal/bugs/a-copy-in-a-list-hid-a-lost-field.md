# A copy in a list hid that a record had lost its unknown fields

**Found by** an independent model tester, in the fix for [deeper records](a-deeper-record-lost-its-unknown-fields.md).

**How it showed.** One write rebuilt the flange of a tank's first port without its `UnknownFields`, and gave the second port a changed copy of the old flange. It committed, and the first port's rating was gone. Java and Python did the same.

**Cause.** All elements of a list shared one place. Each of the three checks (in the object, in a field, along a route) only counted unknown fields, and the copy kept the count.

**Fix.** One check replaces the three. If a new or changed record lacks some unknown fields, every stored record of its type with those fields must still be there: unchanged in any place, or with its unknown fields under the same fields, keys and indexes.
An element of a set has no place, so it must be unchanged. A record's children of its own type do not count as a change of it. Otherwise a tree of sets could never gain a child, in any number of `put`s.

**Turned down on paper.**
- Refusing only a record that takes the very index of the lost one. Removing an earlier element in the same write defeats that.
- Giving list elements no place either. An older tool could then not move all points of a list in which only some have a newer tool's field.
- Pairing unchanged records first, and only so. Adding 1 to the values 1, 2 and 3 looks like a shift, and would be refused by chance. Pairing by place is tried too.

**What failed.** A merge was checked as one `put` over the colleague's value, so what a session had made by two edits could not be merged, as an independent model tester showed.
The first repair only counted equal unknown fields, and another such tester's merge lost a rating that a colleague had added: the session's writes had been checked against the base, not against that.
A merge is now spared the check only where those writes have passed it: each of the colleague's records with unknown fields is the base's, in the same place, the merge keeps all of the session's, and each new record is the session's.
Otherwise it is judged as a `put`, so it may be refused once the colleague has changed or moved such a record. Tests: the three `aMerge…` in `UnknownFieldsTest`.

**What no rule can tell.** A write that also puts the changed copy at the old index gives the value of a plain change of that element. It passes, and the fields are where the program put them.

**Cost.** Some right writes now take two `put`s: changing a record with unknown fields in a set, or while it moves, and adding or changing one of its type without them. Release 0.5.0 took them, and a shared case had asserted that one passes.
In 93 random families of `VersionsPropertyTest`, this check refused 100 of about 28,600 puts that were otherwise allowed. Speed was not measured.

**Tests.** `test_rebuilt_records.py`, `UnknownFieldsTest.norDoesOneInAnotherElementOfAListOrASet`, and `typed-rules.txt` from "a record is added behind a changed one" on.
