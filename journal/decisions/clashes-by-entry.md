# Sessions and undo go by entry

## The problem

An edit recorded the nodes of an index that it read and wrote. After one colleague's commit in another zone of a ship of a million objects,
20 sessions of 20 clashed on a node. They could not be redone either: a redo gave new ids to new pipes, and later edits still held the old ones.
Displays refused the whole index while any of its nodes clashed. Undo had the same fault, and walked back through every later version of each node to see
whether its range had moved. Two engineers in one tank always clashed on its list and its total.

## The design

An edit records keys and ranges with the entries that it found, and the new id of each key that it changes. It writes no node. The save compares those by value in an
ordinary update, and then changes the tree. That update reads the nodes, so phantoms are still caught by the usual validation, and no server changed.

| question | chosen | turned down |
|---|---|---|
| Where the tree lives | In the client. The typed layer supplies only the stored form, as a service | In the typed layer, behind an interface. `keelson undo` and the byte layer's undo need the tree too, so the interface would have been all of it |
| An index that the session created | Like any other, on an empty unsaved root | Writing its nodes as before: two mechanisms, and `discard` by leaf |
| What the display showed | Ranges with their entries, 16 MiB at most. Forgotten keys are looked up in the history | Only ranges and commits: a trip to the history for most edits on a busy index. Falling back on the leaf's version: once one long list has been shown, every key of a busy index clashes |
| How undo finds a leaf's index | Each node now refers to its root. Earlier releases ignore the field | Keeping the range reasoning for old commits. They are now undone only if their nodes' versions are untouched |
| Additions in plain transactions | Made after the body. If only they lose, the next attempt repeats the body's reads and writes (`BodyEffects`), and `begin` commits through such an update | A savepoint in the one transaction, which would get no reservations on a hot sum. Adding at the sequencer, which validates by ids alone |
| Ids in a redo | Kept for each type that the body creates as often as before, in the same order. A wrong guess runs the body again | Keeping a matching prefix: if the first of two pipes is left out, the second gets its id, and a later edit changes the wrong pipe |
| Undoing a sum | By its difference, if the commit changed anything else. Otherwise only if it stands | Always by difference: undoing twice would subtract twice |

A set is ordered by id, and an import renumbers. So its keys are plain numbers beside the references, a reader refuses a leaf in which they differ, and `import` deals the members out again.

A save's witness, by which a display keeps that save out of its snapshot, is now taken from all that the save writes. With only the edits' objects, a session that only adds had none.

## Wrong guesses

- **Naming the author by one bisection for each key.** A leaf's last writer need not have changed the key, so the history must be searched. The simulation's seed 80 found
  a `clashes()` that was still fetching after a minute and some thousands of calls. Now each snapshot serves all keys, and a list looks at 100 at most.
- **A reader of a sum resting on each earlier adder** is quadratic in a day's edits. It now names the sum, and `discard` and `redo` work out the rest.
- **Taking the view's lock for each entry of a stream** made a plain scan of a million 90 to 98 ms, against 47 to 63 before. Entries of the leaf at hand now take none: 59 to 95 ms.
- **Noting every look-up of a display anew.** Renewing an equal note took 20,000 look-ups in a small index from 56 ms to between 11 and 19. It was 22 to 25 in 0.4.0.

## Numbers

One node and two clients on four cores of a machine with a load of 50 to 80 on 32, one run each, so a factor of two means little. Saves and deep undos were checked. Times are in ms.

| | 0.4.0, 1,000 keys | now | 0.4.0, a million | now |
|---|---|---|---|---|
| An edit that adds a key, in a session of 3,000 | 0.44 | 0.44 | 2.5 | 0.42 |
| Saving those | 69 | 109 | 102 | 169 |
| The same after a colleague added a key beside each | refused | 118 | refused | 315 |
| One edit of 20,000 scattered keys | 109 | 121 | 382 | 234 |
| Listing the clashes when a colleague took them all | 7, by node | 490 | 110, by node | 419 |
| Redo | 74 | 433 | 366 | 596 |
| Save | 75 | 96 | 257 | 562 |
| Undo of that save | 83 | 441 | 529 | 2,058 |
| Undo of 300 commits to one end, newest first | 5,289 | 1,587 | 5,359 | 1,426 |
| Displaying all entries | 0.5 | 0.9 | 91 | 213 |
| 20,000 look-ups in a display | 22 | 19 | 179 | 284 |

So a save does work that the edits used to do, and a bulk undo decodes each leaf three times where it used to copy bytes. A deep undo now costs 5 ms a commit at any depth, where it grew with the depth.

Sixteen clients for 2.5 s on the same machine, each adding 1:

| way | to a record's field | to a `Sum` |
|---|---|---|
| `write` | 153 a second, 2.0 runs of the body each | 202 a second, 1 run |
| `begin` | 130 a second, 88% fail | 314 a second, none fails |
| A session's save | 16 a second, 93% fail | 318 a second, none fails |

Sessions that each put one random key in an index of 100,000 saved 1,152 times a second, with no clash and 15 lost attempts in 2,879.

## Left to do

- Commits to one sum still take turns, and each loses one attempt to get its turn. Stripes, or adding at the sequencer, would lift that.
- Plain transactions still conflict by leaf. `BodyEffects` could carry entry reads as an edit does.
- Nodes are decoded through a JSON tree, which is probably most of a bulk undo. That was not profiled.
- Naming a typed conflict costs a few round trips, after the commit has failed.
- For sessions in a file: a `RecordedEdit` is plain data but for its body, and names an index by root and stored type. Its keys need the node codec, and `ShownEntries` lives only in memory.
  Maintained indexes can add their entries to `Changes` at the save.

## An independent model review

**Method.** `SerialReplayTest` runs four threads of sessions, `write`, `begin` and undo on two clients. What a body sees steers it, so a redo often does something else.
Each run names itself in its commit's message, and the commit log is replayed on a plain map: every read of a committed run, and every display, must match.
It knows nothing of clashes, so it shares no reasoning with the code. A variant went through a proxy that lost either direction and cut the link, with interrupts and a 300 ms timeout.
In 20 seeds that had 21 saves and 60 plain commits in doubt, with displays, discards and redos during the doubt. In another run one thread added 1 to a hot sum 6,400 times,
one saved, and two displayed it online and offline 80,000 times, under the same faults. None of these found a fault in the product. Their three kinds of failure were all the test's:
a record that is replaced whole, the removal of an absent key, and a `read` body that ran twice.

**Found by reading.** The replay cannot see these, since each is serializable. The first four let a save overwrite a change that the user had not seen.

| fault | rule now |
|---|---|
| A redo accepted every version that the old run had read, also if only the new run replaced that object | Only what the old run replaced counts as seen |
| `redo()` kept its list for ever, so yesterday's removal of a key accepted today's | A listed clash ends with its edit |
| Deleting an index skipped the keys of earlier edits, and stayed when those were discarded | It rests on them |
| A forgotten key was compared only with the earliest commit that it might have been shown at. One that was changed, shown and then undone passed | Each version of its leaf since then must have had the entry, 100 at most. An absent key is still compared once, since rising keys would otherwise clash |
| An edit's scans were unbounded in an empty session, since the account lets the first taker in | They are refused past the edits' share |
| One doubt kept the keys of all later saves alive. A shown removal from a set made its deletion clash. A display showed `1.00` where the save stored `1.0` | Mended |

**Left as it is.**

- Ids go by position. A body that copies a range, redone after one entry went and another came, hands each id to the next copy, and a later edit with a kept reference changes that one.
  Refusing when a key gets another id would also refuse a route that takes the next free tags, which is the usual redo. The manual now says so.
- Taking the first entry of an index again and again is quadratic in a session: 1,000 times took 261 ms against 15 in `write`, and 6,000 took about 10 s. Each stream passes and records all removed keys.
  Recording ranges of removed keys would end that. It is a known issue, as are three needless clashes.

**Timing,** one run on four cores of a busy machine, with an index of two million. Each edit creates a pipe, files it in the index and a set, adds to and reads a sum, and reads three neighbours. Times are in ms.

| edits | making them | listing clashes, when all clash | redo of all | a discard | save | undo | showing the whole index |
|---|---|---|---|---|---|---|---|
| 2,000 | 3,611, cold | 140 | 426 | 16 | 271 | 333 | 1,192 |
| 16,000 | 8,060 | 1,295 | 4,270 | 77 | 1,072 | 572 | 916 |

A session that was filled to its limit with 40,000 keys, nearly all in leaves of their own, saved in 835 ms.

**Changed tests.** The simulation's oracle now accepts a save without a commit only if every key already had its new value in one snapshot with all of the run's reads, and it holds a refused undo to a key that
has really changed. Both are sound. The undo and display tests that were replaced expected refusals, and now expect the right entries. `NamedModuleTest` had become a call to a stub.
It now saves and undoes an index and a sum on the module path, which needs the new service.

**Not checked by running:** a restore or a forgotten outcome during a doubt, beyond the existing tests. Export and import, claims, watches and the indexes of 0.4.0 were only read.
