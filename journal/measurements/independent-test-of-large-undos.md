# An independent test of large undos

An independent model tester, who wrote none of the code, read [the undo in parts](../decisions/an-undo-in-parts.md) and tried it at d61cc38d, for about five minutes. It found two bugs. Both were open at that commit.

Each case used the public API against a local cluster of one real node. The large commit deleted 60 objects of 1.4 MB, and its undo took six parts. Each case ran once unless it says otherwise.

## Finds

**The parts that bring back a deleted index cannot be taken back.** The commit also deleted an index of 5,000 entries. Its undo was right. Undoing the last part was then refused as "changed since", with no later work. Undoing the five earlier parts regardless was accepted, and the index then listed 2,095 entries, with no error. By reading, the cause is that `UndoParts` treats a deleted index's nodes, other than the root, as plain objects, so they can fall in any part.

The first two runs passed. The refusal appeared in both runs with objects made by `createApart` and keys of 100 characters, which were chosen to spread the nodes' ids among the objects'. One of those two went on to undo the earlier parts. The tester had guessed wrongly that undoing the last part would succeed, and that a second undo would then bring back a root without leaves.

**The last part restores entries that lead to objects deleted midway.** After part 1, a colleague found a returned member in its table, removed its index entry (which was not back yet) and deleted it. The undo returned normally, and left 60 entries for 59 objects. When the colleague undid part 1 instead, it left a set of 60 with 55 objects, and running it again was refused.

## What held

| Case | Result |
|---|---|
| The command killed after part 1, an addition to the sum, then two undos at once | One finished, and the other threw `UndoIncompleteException`. At each commit the set and the root led only to members, and the unique index had as many entries as the table. The sum changed once and kept the addition |
| The finished undo run again | Refused |
| The parts of a table's members undone newest first | All members gone again |
| The undo after the table was dropped | Refused, and nothing changed |
| 600 seeded small steps on a table, an index, a set, a sum and a root, here and in 0.6.0 | The same outcome and state after each step. Of 262 undos, 109 committed and 153 were refused |

The loser of the two at once says that the undo is unfinished and should be run again, though the other goes on to finish it.

## Not tried

Several nodes or shards, a node's crash, network faults, a full disk or the history's end; large replacements rather than deletions; declared references; claims and locks; alternatives, imports and copies; small heaps; commits of very many small objects; Python; and a large commit made by 0.6.0.

## The second test

Another independent model tester tried the mended undo on four real nodes, and found no wrong result. Six random commits of about 80 MB were undone with the leader killed, with all nodes killed, and with two undos at once. Each ended byte for byte as before, also when it was taken back and undone again.

- The undo of a large alternative's save or drop was refused with a false reason. It is now a stated limit.
- An object whose field leads to a deleted index can return before that index does. Readers then get `NoSuchObjectException` until the last part.

It did not try an undo by a group, a full disk, the history's end or Python.

## A second test, after the fixes

Another model tester tried 6aaf75ba on four real nodes, and found no wrong result.

Six random commits each deleted or replaced about 80 MB. They rotated unique keys, gave tags to new objects, changed declared references, an index, a set, a sum and a root, and deleted an index.
They were undone while the leader was killed, while all nodes were killed, and by two clients at once. Each ended as it had been before, and no part left an entry or a root without its object. Taking back two or all of the parts, and undoing again, was right too. A deletion of 90,000 small members took 50 parts.

- The undo of a large alternative's save or drop changed nothing, but threw an internal exception which said that a part of the alternative had been deleted.
- In two of the six, a record that refers to the deleted index returned several parts before that index, so readers failed meanwhile. The manual allows that.

An undo by a group, a full disk, the history's end and Python were not tried.
