# An error is no answer

**This holds.** It extends [one policy for read errors](one-policy-for-read-errors.md) from reading files to asking about them.

## The problem

`Files.exists`, `Files.isDirectory`, `File.getUsableSpace` and their kin answer "no" or 0 after any error. Shipped code had about 80 such calls. A tester failed single system calls, and found five that
[deleted data or let a retired node in](../bugs/one-failed-look-erased-a-node.md).

## The options

Only the chosen ones were built.

| option | why, or why not |
|---|---|
| Mend the five places | The next call would bring the bug back, and the commands and the client had the same calls |
| Decide from one listing of the folder | Right for `DataFolder`, and of no use elsewhere |
| An enum of yes, no and unknown | Nearly every caller would throw on unknown, and `!= YES` compiles |
| **`FileFacts`, whose third answer is an `IOException`, and a rule in `ArchitectureTest`** | Chosen. The compiler makes each caller say what an error means |
| Call `statvfs` through the foreign function API | It gives the error's number, but its structure differs between systems |
| Always use `FileStore.getUsableSpace` | It needs the table of mounts, which a chroot may lack, and a descriptor to read it |
| **Believe a positive `getUsableSpace`, and ask the `FileStore` about a zero** | Chosen. Where there is no `FileStore`, a zero counts only if it repeats after a call that succeeded |
| Halt after a failed measurement | Safe, but a moment without descriptors would end the node |
| Treat a lack of descriptors like a full disk | Whole checkpoints would be repeated, and the reserve file given up, for an error that changed nothing |
| **Repeat the measurement, or the one `open`, for a minute** | Chosen: `PassingErrors`. The last verdict stands meanwhile |

"No" is ENOENT, or a parent that is no folder. For "may I?" it is also EACCES, and read-only media.

## On a real process

One node, with the tester's preloaded library, and restarted as its service would. After each fault a client read every earlier commit and a baseline. Nothing was lost, and nothing was taken for damage.

| fault | struck | the node exited, and came back |
|---|---|---|
| EIO in each of a start's first 158 calls on its data folder, in turn. The time ran out before its last call | 158 | 100 times |
| EIO in the n-th call of each of twelve kinds, up to about the eleventh, during commits and checkpoints | 76 | 33 times |
| EMFILE in three opens in a row, likewise | 48 | never |

## What it costs

A command fails, and names the path, where it used to go on: for one, if an earlier cluster folder lies on a mount that gives errors. A node whose folder cannot be measured for a minute halts. The calls themselves are the same system calls.

## Left as it is

- A failed write or sync, other than for room, halts the node. Repeating a sync proves nothing.
- `salvage` takes a read error for damage at once, since a dying disk may stall at each try. It names what it left out and changes nothing, so it can be run again.
- A client goes on without `revoked-nodes.heard` if that belongs to another user.
