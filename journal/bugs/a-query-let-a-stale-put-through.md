# A query let a stale put through

An independent model tester looked a pipe up by its tag in an edit, and put a dialog's old value there. The put was accepted, and the save undid the user's earlier edit. After `Table.add`, it undid a colleague's change.

**Cause.** [A plain put needs its body's read](../decisions/a-plain-put-needs-a-read.md), and the library's own reads counted as that. A query reads the members that the session has written, and a box's candidates. `add` reads its object.

**Fix.** Those reads are unseen, like the one that checks a put. Unseen reads may nest.

**Cost.** An `overwrite` after such a query counts as made from outside the body, as it does without the query.

**Test.** `PlainPutTest.whatATableReadsOfAMemberIsNotGivenToTheBody`.
