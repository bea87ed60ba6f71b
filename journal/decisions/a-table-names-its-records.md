# A table names its records

**This holds.** It closes [a table takes a record of another type](../bugs/a-table-took-a-record-of-another-type.md).

A definition lists the records that the table was created for, and a program whose type has none of them can add no member.
That was tried before and undone, because a right program that had retired the first subtypes was shut out for good. The library cannot tell it from a mistaken one, so now the program says which it is: `addMemberTypes`, once.

| Where the names go | Result |
|---|---|
| A new field in format 2 | Changes a released layout |
| Format 3, from `upgrade finish` on | A 0.6.0 client could use no new table |
| Format 3, from `oldest-client 0.7` on | No check in a new database, which has no oldest client |
| Format 2.1 | Chosen. 0.6.0 reads a format's whole part, so it uses the table. Its `addIndex` drops the names, which only ends the check |

The list does not grow by itself when a program with more subtypes adds one. That would make a member's creation write the definition, which every writer reads.
An older table has no list, and takes any record until `addMemberTypes` is called. A handle remembers that it has passed, so a load asks once.
