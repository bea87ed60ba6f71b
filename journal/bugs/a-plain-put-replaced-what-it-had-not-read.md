# A plain put replaced what it had not read

An independent model tester found it for 0.7.0, whose manual then warned of it. A dialog took its value from `db.read`, a colleague changed the object, and the edit's `put(ref, value)` undid that with no clash. The same happened in `save(body)`. A value from an earlier display undid the user's own later edit.

**Cause.** The library took the session's displays for the only source of values, and own edits for no news.

**Fix.** [Such a put is refused](../decisions/a-plain-put-needs-a-read.md), and names the calls to use. `GivenValues` records what the body has read. The decision has the options and the cost.

**Tests.** `PlainPutTest.aValueFromOutsideTheBodyIsRefusedAndTheCallsAreNamed`. Tests that put an unread object in an edit use `overwrite`, or `modify` for plain bytes. Their assertions are unchanged.
