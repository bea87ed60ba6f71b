# Spare ids live beside the cache file

This holds. It replaces the spare ids in [a session's file](work-that-lasts.md), and the tracing of where an edit got an id.

## The problem

An object that is created offline needs an id that nobody else will get. 0.6.0 kept a stock in the session's file, and people copy those files. Two copies then gave out the same ids.
Once one had saved, an id named two objects. A held `Ref` showed the stranger, and edits that may have meant either could not be saved. About 200 lines worked out whether an edit, a merge or a save had read the id or held it, and still let reads through.

## The rule

- The stock is the client's, in `NAME.ids` beside its cache file. All session files take from it, so their copies get different ids.
- That file records its inode and creation time. A copy has no ids, and refuses to create offline.
- Each run that opens a session's file online replaces the stock, so a clone of the disk shares ids only until either is online.
- If an id is taken all the same, the session runs none of the program's code until it is reopened. Opening renumbers before anything is read.

`TakenIds` watches only ids that were loaded from the file or given out offline, so a session that began online pays nothing. For the others, each display reads their versions, and each edit looks at them in the cache.

## Details that the design lacked

- **An edit needs a seal even if it creates nothing,** and seals came from the same stock. A copied cache would have refused every offline edit. So the session's file keeps its pages, for seals alone, which copies may share. Its format does not change, and an old file's spare ids are never used for objects again.
- **One request fetches both stocks.** With two, the second moved the client on to another shard, and a test of rollbacks lost an id there.
- **The device number can change at a reboot,** so the file records the inode, and not Java's file key.
- **Where Java knows no creation time it gives the time of the last change.** So each write puts that time back.
- **0.6.0's programs call `keepMine` on the clash, and then `save()`.** Neither runs code that can hold an id, so both still work.

## Not chosen

- **Ids assigned at the save.** Held `Ref`s would not equal stored ones.
- **The inode in the session's file.** Every rewrite of it, and every move to another disk, would cost the ids.
- **Comparing the time of the last change too.** It would catch most files that are restored in place. But a crash between a write and the resetting of that time would leave a laptop without ids.

## Ids move before the saved edits go

An independent model tester found an offline edit that could only be discarded, although it had never seen the other copy's save. It referred to an object of an earlier edit, which both copies had.
Ids were not moved while that saved edit was in the log. Discarding it made the later edit rest on the committed object, and so look as if it had seen the save.
Now ids also move beside saved edits: on opening, and at the start of such a discard. Ignoring the edit's newest read instead was not safe, since a nested read can be newer than its snapshot.

## What remains

A cloned disk, or `NAME.ids` restored over itself, still collides. An edit that was made offline, or by an earlier release, after its session may have seen the other object cannot be renumbered for certain. It can only be discarded. `SessionCopiesTest` has each case.

## Ids that a restore takes away

A new object on a shard that the backup lacks cannot keep its id, since only an admin can open that shard. Forwarding the old id would make reads work and comparisons fail. So the old id is refused: by the session, and now by [any typed write](references-need-a-target.md).
0.6.0 then dropped the bodies of all edits. Only later edits can hold that id, so the creator and those before it can now be redone, and a key gives the new id.
