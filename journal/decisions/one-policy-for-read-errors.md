# One policy for read errors

**This holds.** It replaces the handling of [a passing read error erased history](../bugs/a-passing-read-error-erased-history.md), and keeps its minute of grace.

## The problem

An independent model tester put a library under three nodes that makes `pread` fail. One bad sector in a small history file kept a node in a crash loop, and three seconds of errors in the store ended it.
In 0.6.0 a failed read took one of four forms: `IOException`, `UncheckedIOException`, `ReadFailedException` or damage. Each caller had to convert them, and these did not:

| read | what an error did |
|---|---|
| The merge of history files | Halted the node. Each restart began the minute again, so the file was never replaced |
| The read-back of a new index, a merge's index, a tally, an archive's directory | Halted the node |
| A merge's block | Was dropped without a word, and left the lag at which checkpoints wait for merges |
| The marker, checkpoint record, image and log, at a start | Exit code 1 without the file's name, so the service restarted the node for ever |
| The manifest, at a start | "Damaged" and exit code 78 at the first error |
| Any sector, twice, over a minute apart and with no read between | Counted as lost. For an index that stops the node |

The first two were reported. The others were found by listing every read.

## The decision

`DiskReads` makes every read, and throws only two things: `ReadFailedException` while the error may pass, and `UnusableFolderException` for damage. It logs the file and counts the error, so no caller has to.
It tracks failing sectors by file, and a thread reads them again every five seconds. So "a minute of errors" means that, and while none fails, a read that succeeds does no bookkeeping.

The logic reads through `Host.readStore` and `readHistory`, which demand the result for an unreadable disk. So a job's sequel always runs, and its next tick decides from the state. The host's own jobs are loops in a `Worker`, which halts the node if one ends in any way.

## Options

| option | why not |
|---|---|
| Catch the exception in the two reported places | Leaves the other four rows, and the next caller |
| Retry inside each read | A miss would wait up to a minute for what another replica has at once, and hold a thread |
| Every error is damage at once, as in 0.5.0 | A storage path that fails over would stop all nodes that share it |
| Store the minute on disk | Needless once no error ends the process |
| Repair an index from peers | Not built. A lost index does not say which pages it had, so the whole extent would have to be copied and its run taken out of every snapshot. The node names the file, and [refills itself](a-node-refills-itself.md) |

A failed write, `stat` or listing of a folder halts the node, and the manual says so. After a failed sync the kernel may call lost pages clean, so only a start, which reads the disk again, knows what is there. `NodeTest` has a failed write and a folder that vanishes.
A lost index or log at first stopped the node for good. It now [sets its files aside, and copies from its peers](a-node-refills-itself.md).

## Tests

`ReadErrorsTest` and `ReadErrorsAtStartTest` record the reads that each kind of work makes, and fail each in turn, for 54 seconds and for good, on a virtual clock. The torture run's `read-errors` does so to real processes.

## The policy hid the errors from `status`

An independent model tester failed every read on all three nodes for 58 s. Nothing was lost, but cold reads failed while `status` said healthy: a node that goes on had only a counter to show.
The gauge `disk_unreadable_files` now counts the files within their minute, and `status` is degraded and names the node. It does not say unavailable, even if all nodes report it, since they may have failed at different sectors. An error is known only once something has read there.

## An error that ended in the minute's last seconds was remembered

The same tester failed reads for 59 s, and half a minute later for 2 s, and a page was declared damaged. A sector was not read again once its entry was a minute old, though its last recheck might have come at 55 s. The tests' passing error lasts 54 s, and so missed it.
A sector is now left alone only after a recheck has failed past the minute, and a good read of the bytes that failed forgets it, as in 0.6.0. A first try let any good read in the same 4 KiB do so, and then a bad spot beside a busy one never became damage. `DiskReadsTest` has both.
