# A doubt ends when the program asks

## The problem

Three wrong answers of editing sessions were left in 0.4.0.

| what happened | why |
|---|---|
| After a doubt, `save(body)` with new values returned the old commit's number and wrote nothing | The session compared the two lambdas' captured values to tell a repeat from new work. A mutable dialog, or a record with its own `equals`, made new work look like a repeat |
| `clashes`, `redo`, `save` overwrote a change that nobody had seen | `redo` accepted whatever was there when it ran, not what the list had named |
| An object's history gave another edit's reason | A save kept only the last message |

The first had been patched five times (`repeated-save-ran-twice`, `autosave-ended-a-doubt`, `edit-let-a-repeated-save-run-twice`,
`second-save-borrowed-a-doubt`, `queued-repeat-denied-its-save`). Each patch added a rule about threads or bodies.

## Doubts

Whether a call is a repeat is in the caller's head, so no rule about the call can be right. Now the session does not guess:
edits and saves do nothing until `resolve()` has returned, and every later save is new work. `SameBody` and `UntoldSaves` are deleted.

- **A plain `save()` resolves only a plain `save()`.** If it could end the doubt about a `save(body)`, an autosave would end it
  for a thread that then repeats its body, which is how `autosave-ended-a-doubt` began.
- **The refusal is an `InDoubtException` with the earlier save's id.** A program that resolves that id, and takes `Committed` for its own call's outcome,
  would be wrong in the old way. So the exception says `concernsThisCall()`.
- **`resolve()` returns the same outcome again**, so two threads that both ask get an answer.
- A forgotten outcome used to be filed as "lost" once the edits were discarded. `resolve()` would then have said `Aborted`, so it has a state of its own.

## Redo

A redo goes ahead only if each clash is with a version that is in the given list, or that the display has shown. It checks before it runs the bodies,
and again afterwards, since a colleague may commit meanwhile. A redone body that turns to another object rests on the display of that object, as a first run does.

The one object that a save's `ConflictException` names does not count as listed. Counting it would let "catch, redo" work with one clash and fail with two.

## Messages

| option | verdict |
|---|---|
| Join them and cut at 1,000 characters | Drops messages silently |
| Refuse an edit past 1,000 together | Some 40 edits with reasons of their own, in a session that lasts a day |
| Let a save's commit have 31,000, and refuse an edit past that | Chosen. At three bytes a character it still is no bulk message |
