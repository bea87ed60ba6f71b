# No rule for ids suits every body

This no longer holds: [a redo keeps an id only for a key](../decisions/keys-for-new-objects.md).

Two known issues are the two sides of one choice: a redo gives new ids where 0.5.0 promised to keep them, and a later edit can change the wrong new object. A model review looked for a rule that ends both. There is none.

## The argument

Take one program. Its first edit reads a start, 10, and creates hangers at 10 and 20. The program keeps the second `Ref`, `r`. A colleague moves the start to 15, and the program calls `redo(clashes())` and `save()`.
It strengthens `r` at any point: in a later edit, after the redo, or in a transaction after the save.

Ann means "the second hanger" by `r`, and Bo means "the hanger at frame 20". They run the same code, so the library does the same for both. It has three choices:

| it | Ann | Bo |
|---|---|---|
| Keeps the id, and goes on | Right | Strengthens the hanger at 25, unasked |
| Gives a new id | `r` leads nowhere, though 0.5.0 promises her the id | `r` leads nowhere, rightly |
| Keeps the id, and asks: the redo throws, or the save clashes | Refused, though 0.5.0 lists every reason for a conflict, and none holds | Asked, rightly |

Only the first keeps 0.5.0's promises, and it misleads Bo. Nothing here depends on the fields. The same pair exists for the only object of a type, for an unchanged value, and for a last key, which are the cases that still go wrong.
In `HeldIdsTest`, `changedSiblingsKeepTheirIdsIfTheyComeOfTheSameObjects` is Ann, and `neitherANewEditNorASaveUsesALostId` is Bo, after the same calls.

## Why asking is no way out

- **Ask only if a later edit uses the id.** The use may come after the save, where there is no session to ask. Before it, a held id equals one that was looked up. This [was built and undone](a-later-edit-held-a-redone-id.md).
- **Ask at every redo that keeps an id.** That is safe. But then `redo` and `save` fail for every edit that creates an object, also in the many programs that hold no id and work today.
- **Let the next `redo` accept the question,** so that 0.5.0's retry loops work. Such a loop then accepts for Bo too, and today's refusals become wrong saves.

## What is chosen

An id is kept only [where 0.5.0 kept it](a-redo-kept-ids-that-0.5.0-gave-up.md), and not where the edit's own writes show that the object may be another one. So Ann loses her id if her hangers differ in what changed.
This is a choice. The first row would keep all of 0.5.0's promises, and put Bo's changes on other objects, where nothing ever shows the mistake. A lost id throws when it is followed.

An independent model tester confirmed the argument, and showed that a lost id is not always a refusal. The session refuses to store or change it, and stays as it was. But a comparison with it just fails, and a removal from a set after the redo does nothing.
And an ordinary transaction after the save can store it as a dangling reference, since transactions check none (`HeldIdsTest.aLostIdIsNotStoredByATransactionAfterTheSave`, expected to fail). No fix was built. The client would have to keep all its sessions' lost ids, and parse every value that it writes from then on, and another client or a later run could still store one.

Only more knowledge ends both: a key that the program gives each creation. That is a new feature, and old programs would not have it.
