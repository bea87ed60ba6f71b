# A write says what it was made from

**This holds.** For plain puts and deletions it replaces [the rule of the last display](unseen-versions.md). Keys, roots and `modify` keep that rule.

## The problem

An edit clashed if it replaced a later version than the display had *last* shown. That guessed that a value comes from the last display. A model's study found three ways to lose a colleague's change without a word:

- A dialog stays open, a status bar reads the object, and OK stores the old value.
- A redo or a merge takes the colleague's change in, and the next `put` comes from the display before it.
- The manual's redo loop runs a `put` of an old value again.

## Options

The numbers are the study's, of 10,000 model sessions.

| Option | Result |
|---|---|
| Trust a `put` whose body has read the object | 1,534 wrong |
| A `put` clashes if it changes a field that a colleague changed since the first display | 35 lose an addition. Sound programs are asked in 26% |
| A `put` clashes if a colleague changed the object at all since then | None wrong. Sound programs that use it are asked in 60% |

The last was chosen. `modify` and the new `put(ref, from, to)` say what their value was made from, so no earlier display counts against them. In `ValveEditorTest`, a dialog beside 20 changes of other fields, and a drag beside 20, cost no question and no refusal.

## What "first showed" means

| After | The first version | Why |
|---|---|---|
| A redraw, a discard, a redo, a merge | Stays | A dialog may still be open |
| The session's save | Becomes that save, unless a colleague's version came between | The session's own work is no news |
| An undo, by anybody | Stays, so it counts as a colleague's change | The dialog has the undone value |
| Reopening a file | Stays | The program may have kept the value |
| Reopening an alternative | Is forgotten | Storing it would make each display a commit |
| A restore | Counts as changed, unless an edit read the same value | No number carries over |
| Eviction, past 32 MiB | Is the session's first display | It can only add clashes |

So once a colleague has changed a shown object, each later plain `put` of it asks, for the life of the session. That is the price of the rule.

## Details that the study left open

- **A redo refuses, and does not leave the clash standing.** A program's loop of redo and save would never have ended.
- **A put whose body never read the object is not redone over a change,** even if the session never showed it. Its value came from somewhere else. One that read it, and whose object had never been shown, is redone as before.
- **Nor is a put redone over an earlier edit's new result.** It would have put back what that edit had computed from the old data.
- **The result of `update` counts as shown,** since a tool may fill a dialog from it. A mere reference does not, or two edits that each add a part to a list could not be redone.
- **So do a display that throws, `valueIn`, and the values given to `resolve`.** An independent model tester lost a change through each. The bytes of `Edit.value` still do not count.
- **A display of an unsaved value shows every version that the value may be made from.** I first noted only the newest. That hid nothing while the session remembered the oldest, but a reopened alternative does not, and the same tester lost a change there in 1 of 1,209 random sessions.
- **A deletion goes by the first display too,** but a redo accepts it: it stores no old value.
- **No new format.** A file lists an object that was shown in several versions twice, with the first one last. Release 0.6.0 takes the last entry, and a file of 0.6.0 has only its last display, which then counts as the first.

## A wrong guess

I first kept only the first version and one bit for "shown in others too", and meant to delete the redo's acceptance of displayed changes. That broke programs for no gain, since such a redo is safe. The table now has the latest version too, only for objects that were shown in several. It also narrows a merge's bases.

## A second wrong guess: `modify` needs no display

The study's rule says that `modify` is made from what it is given, and I first let it never clash for a display. An independent model tester showed that this lost work which 0.6.0 kept. The manual's own `modify(ref, pipe -> pipe.withBore(110))` overwrote a bore that was changed and never displayed. The function is given the new value, but the user who typed 110 was not.

So a `modify` keeps 0.6.0's check: it clashes if the object has changed since the session *last* showed it. A redraw before the edit avoids that, and a redo or a merge ends it. The price is 0.6.0's, one clash for a `modify` beside an undisplayed change. `put(ref, from, to)` checks each field that it sets and stays free, so the counts of `ValveEditorTest` did not change.

- **Its bases are every version from the last shown to the one that it read.** With only the one that it read, `merge` would find that the colleague had changed nothing, and store 110 unasked. So the colleague's changes count from that display. [Its own count from what it was given](../bugs/a-merge-asked-about-a-field-that-a-modify-left.md).
- **`put(ref, from, to)` hides nothing from a later `modify`.** 0.6.0 checked only the first write of an object, since that one clashed. Now the first may take a colleague's change in without a word. So an unsaved value remembers whether anybody was asked, and if not, neither it nor its save counts as a display.
- **A value that the program was merely given is no last display.** The result of an `update` and a display that throws count as a first display, since that only adds clashes. As a last display they would take clashes away. If such a value is later than the last display, the table keeps no third number: the first version becomes unknown, and a merge of a plain put then asks about every field.

## What is left

The library cannot check a value from outside the session, one that a `modify` takes from elsewhere, or a plain `put` that undoes the session's own later edit.

`valueIn` of a saved or discarded edit used to count as a display of unknown age, so each later plain `put` of that object clashed. Now the edit keeps the versions that it was made from, and the session its last 16,000 saved writes, which tell whether a colleague came between. Letting the edit hold the chain of later saves would have kept them all alive for a program's undo list. An older edit, or one of another session or history, is still of unknown age.

After a restore or a take-over, all that was shown counts as changed. To tell better, the session would need a digest of each displayed value, in its file too, and every redraw would pay for that. It stays a known issue.
