# The library merges by stored field

**This holds.** It replaces [the guessed base](../bugs/a-merge-was-given-a-guessed-base.md) and the recipe that the manual gave for merges.

## The problem

A program merged records with its own function, and the library then tried to tell what the result had lost. Three known issues were left, and a model's study found two plain ones:

- Both sides take one from a stock of 10. They agree, so the recipe asks nobody, and 9 remain.
- An older tool returns `mine.withLength(theirs.length())`. Its `UnknownFields` put back a field that a newer tool had changed.

The study ran 3,000 random merges by the manual against an oracle, and 823 were wrong. They seek trouble, so that is no everyday rate.

## Options

The numbers are the study's, of 10,000 model sessions.

| Option | Wrong | Verdict |
|---|---|---|
| Merge inside nested records and maps | 162 | Records that changed places are mixed up. Nothing identifies them |
| Own fields only, and accept equal changes | 107 | An addition is lost |
| Own fields only, and ask about equal changes | 0 with a known base | Chosen |

`FieldMerge` is that rule on documents, and needs no class. `session.merge`, `resolve` and `put(ref, from, to)` all use it.

## What building it changed

- **Fields are compared by content, not by bytes as in the prototype.** `Set.copyOf` has another order in each JVM, so every write would have seemed to change such a field. A new order is still kept if nothing else changed.
- **Saying that an imported array is a set is no change.** The first version asked about every collection of an imported object, since each side's write had marked it. An old test showed that.
- **The bases are a range of the history, and not a stored list.** The study proposed a new format with the number of each version shown. But an edit already stores the oldest and the newest that its value can come from, and the history has those between. A version that was never shown can only add a question. So the format stays, and 0.6.0's edits are read by the same rule. The price: a round trip for each version, and a question about every field past 100 versions or once the history has expired.
- **A constructor must leave the combination as it is.** One that clamps a field would otherwise store one value and show another.
- **`merge` refuses a clash over an object that was only read.** A loop over all clashes would else ignore such changes without a word.
- **`resolve` sees a field "in part" if a nested record in it has absent or unknown fields.** The prototype refused any collection of an object with unknown fields anywhere. `FieldCoverage` looks at the one field.

`DocumentChanges`, `MergeBase` and the merge cases of `Written` are gone. `MergeByFieldTest` has the cases, and `MergeModelTest` the random programs.

## A merge beside an edit that only read

A merge stands in for all earlier reads of the object. An independent model tester fitted one pipe to another's bore, renamed that other, and merged the rename: nothing was asked, the fit's clash was gone too, and a stale bore was saved. `merge` now refuses while such a reader clashes, as it already did when nothing wrote the object. Leaving the reader's clash standing would be kinder, but a stored merge does not say which edits it covers. `resolve` still ends all those clashes, as in 0.6.0, since the program sees both values. Nothing recomputes what the writing edit itself, or a later one, made from the object: only a redo does.
