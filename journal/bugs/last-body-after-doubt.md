# The body of a save ran twice, or not at all, after a doubt

K43. Found by an independent model tester. It could commit a change twice, or lose one.

**How it showed.** `save(body)` threw `InDoubtException` and had committed. After a redraw, the same call committed the body again. With no redraw, a call with another body returned the old number and never ran it.

**Cause.** Whichever call came next resolved the doubt and forgot the outcome, and `save` took any body for a repeat.

**Fix.** The session keeps the outcome and the body until a save has told it, or an edit is made. The same body, or none, gets the number. Another is refused once, since it may be a copy of the first or new work.
A loop makes a new lambda each time round, so `SameBody` compares the expression and what it captured.

An independent model tester found two more. A session took an `InDoubtException` that its last body threw, about another connection's commit, for its own: the next `save` returned that number and dropped the edits.
Only an attempt that was sent can now be in doubt. And a session in doubt across a restore could not discard its edits. A replaced database now ends the doubt.

A later tester repeated the save while still cut off, and got `UnavailableException`, which promises no effect. It is now in doubt too.

**Tests.** `EditorTest.aSaveThatIsRepeatedAfterADoubtRunsItsBodyOnce` and the five after it.

**Cost.** A program that repeats a save with a different lambda now gets an exception. On the module path that holds for any new lambda whose package is not open.
