# A redo went by a serial number

Found by an independent model tester, and left open in part by [the first fix](redo-handed-an-id-to-another-object.md). An edit made hangers 1 and 2, and stored their frames, 10 and 20, in a parallel list.
A colleague changed the frames to 20 and 30. After the redo, the later edit for the hanger at 20 changed that at 30.

**Cause.** An object was known by its fields, its keys and its own element of a list. Nothing else that the edit stored or read counted.

**Fix** (`Counterparts`, `DocumentPaths`, `ParallelLists`).
- The place of a reference includes the rest of its nested record, and what the collections beside it hold at its position or key.
- A list or stream that the body read or wrote, with one element for each new object of a type, is taken to be parallel. If an element changes and its object does not, all of that type get new ids.

Both can only take an id away. That refuses the redo, and leaves the session as it was.

**Won back from 0.5.0.** A body that reads the same objects with other values keeps its ids if each new object refers to an older one of its own, as a support does to its pipe. That was a guess too, and is [deleted](a-redo-went-by-a-catalogue-reference.md).

**What failed.** Matching objects by their elements in a parallel list. That moves ids wrongly if the body goes through the list backwards, so a list now only objects to a match.

## Why no rule is both certain and as wide as 0.5.0's

In each row the library sees the same calls and values on both sides.

| 0.5.0 promised the id | the id means another thing | chosen |
|---|---|---|
| Legs take other tags, and the route meets one more obstacle | Numbered hangers shift by a frame, because of that obstacle | New ids, so `EntryClashTest` still asks less than it did |
| Legs take their tags from a number in an object | Hangers take their frames from it | New ids |
| A copy changes with its original, and does not refer to it | The body sorts the originals by value | New ids |
| The body reads another number, and creates the same two bolts | Hangers shift by that number, and only the application keeps their frames | Kept |
| The only object of its type changes, or a field that all share | The only hanger moves to another frame | Kept |
| Legs are numbered from the last key of an index | Hangers take their frames from that key | Kept |

The only rule that is certain for every body keeps ids when the body reads just the same. An edit is redone because it does not, so that rule refuses nearly every redo with a later edit, even of two unchanged tables.
A tester has reported that refusal as a bug too. So the last three rows stay as a known issue. Only a key that the application gives each creation could end it.

**Cost.** More refusals where an unrelated list of the same length changes. An edit that creates objects parses all that it read and wrote.
One that read 20,000 small objects took 87 ms against 32 ms on 0.5.0, and one that read 14 MB took 86 ms against 13 ms (best of eight, on four busy cores).

**Tests.** `RedoIdsTest`, and `RedoModelTest`, which crosses five ways to get the frames with ten ways to store them. All six of its seeds fail without the fix. It also showed the mix-up with parallel maps and with maps of records.

**An independent model tester's verdict.** The remaining cases do look alike to the library, but a refusal is possible: when the body's reads differ, and a later edit uses a created id that it did not look up. That would refuse redos which keep their ids today, as promised, so it needs a way to accept them. It is untried.
