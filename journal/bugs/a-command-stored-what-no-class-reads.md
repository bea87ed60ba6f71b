# `update` and `revert` stored what no class reads

**Partly fixed.** What the stored data shows is now checked. The two [known issues](../../docs/known-issues.md) stay, since it does not show the rest.

**Found by** independent model testers: a misspelled enum constant, 200 in a `byte`, and a mix of fields that a constructor refuses. The cases below were found by reading, in a search for what the commands could have known.

## Fixed

| how it showed | cause | fix |
|---|---|---|
| `update` stored `2024-02-30` in a date, and any text in a UUID | Text was only checked to be text, though every row held a date | If a UUID, date, time or duration reads the field in every row, it must read the new text. The library's own readers decide |
| It stored 40.5 in the `int` of a tube, because a bar has a `double` of that name | Rows served as models by the member's type alone | And by the types of the nested records on the way |
| It changed a nested record's `@type`, and left its fields | That counted as any text | Refused |
| A script replaced `size` by `length` and `width`, and a colleague set `length`. `revert --keep-conflicts` stored `size` and `length`, which neither class reads | Each field went back by itself | Fields that one write added, removed or retyped stay together if one of them has been written since. That is named as a conflict |

**Cost.** A `String` field whose value is a date in every row of the sheet cannot be given other text from that sheet. The rules for floats and whole numbers have the same price. An apostrophe cannot override it, since every date in a sheet has one.
A migration's kept fields are named again by each later revert of that span, which then needs `--keep-conflicts` too.

## Why the rest cannot be known

A command sees bytes, tables' definitions and the log. These pairs of records store the same bytes, and a definition holds only a record's name and the coarse types of indexed fields:

| must be refused | must work, as promised |
|---|---|
| 200 for `Valve(byte turns)` | 200 for `Valve(int turns)` |
| `APROVED` for an enum | `APROVED` for a `String` |
| Reverting `fore` to 10 beside a later `aft` of 50, if the constructor demands `aft <= fore` | The same without that check |

So the command has the same input in both columns, and any rule is wrong in one. `QueryAndUpdateTest.aNarrowFieldLeavesNoTraceInWhatIsStored` and `RevertTest.aConstructorsCheckLeavesNoTraceInWhatIsStored` show the equal bytes.

| way out | why not |
|---|---|
| Refuse what no row shows to fit | Every new tag, and the first count over 127 in any `int`. For `revert`, every object that both sides changed, which is what the command is for |
| Record fields' types when a table is created | It is a new format, and goes stale when a class gains a constant or widens a field, which needs no call today. A constructor's check is code, and cannot be recorded |
| Load the program's classes into the command | That would be exact for one Java program. It is a new feature, and helps only those who ask for it |

None was built.

**A later look,** by reading, found nothing more that the stored data proves. Fractions in whole numbers, numbers beyond 32 bits or a float, and empty cells are refused already. These rules were turned down, since each is a guess that refuses promised work:

| rule | what it would refuse |
|---|---|
| Take a column of few, upper-case words for an enum | The first use of a constant, and each new grade in a `String` |
| Keep an order between two numbers that all versions of the object have kept | Any revert of a weight that passes the object's length |
| Take back no added or removed field once a colleague has added or removed another | The revert of one key of a document without a class, even with `--keep-conflicts` |

**Tests.** `QueryAndUpdateTest.aValueIsStoredOnlyIfItFitsWhatTheOtherRowsShow` and `RevertTest.fieldsThatAMigrationChangedTogetherStayTogether`.
