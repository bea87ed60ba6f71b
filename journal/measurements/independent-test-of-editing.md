# An independent test of the editing rules

A model tester that wrote none of the code read the change since 0.6.0 (`4de1b10a`), and tried rules 1 to 7 through the public API on real one-node clusters.
It began on a merge of `76bec664`, `955e3bea` and `dca564a5`, and followed the fixes up to `55d829b9`. Its programs are not in the repository.

It found silent losses, two of them new since 0.6.0. Nearly all came from reading the code and writing one short program. The random programs found one of those again, and one by a 0.6.0 client.

## Finds

| | Find | Kind | Seen fixed |
|---|---|---|---|
| 1 | After a redo, a removal by a held `Ref` without a key does nothing. 0.6.0 removed the object | Lost work, new | From a set, refused at `e993abde`. **From a list, no** |
| 2 | A display that throws, `valueIn` and `resolve` did not count as shown, so a plain `put` overwrote a colleague | Lost work | At `d760770f`. A `put` in `save(body)` is still unchecked, and the manual says so |
| 3 | Rule 7 refused a baseline's members for good, and named a remedy that cannot work there | Refusal, new | At `90a8c0da` |
| 4 | A key that was changed after its use gave its id to another object | Wrong answer | Refused at `e993abde` |
| 5 | The manual's own `modify(ref, pipe -> pipe.withBore(110))` overwrote a change that was never displayed. 0.6.0 clashed | Lost work, new | At `55d829b9`, in seven variants |
| 6 | Python's `put(ref, old, None)` reverted a colleague. It also refused to set an absent field that has a `default_factory` | Lost work, refusals | At `d760770f` |
| 7 | A 0.6.0 client opens a session of 0.7.0, and its `resolve` loses changes as it always did | Docs | The manual says so at `55d829b9` |
| 8 | A reopened alternative noted the newest source of an unsaved value as first shown, so a plain `put` overwrote a colleague | Lost work | At `8cf298b9` |
| 9 | `merge` also clears, unasked, the clash of another edit that only read the object. A value that was computed from the old version is saved | Wrong answer, or docs | `merge` now refuses. Its author tested that, and this tester has not |
| 10 | An offline edit that refers to an object of a saved copy's edit can only be discarded if its id is taken. 0.6.0 does the same | Refusal | No |
| 11 | After `valueIn` of a saved edit, each plain `put` of that object clashes, with no colleague. It came with the fix of 2 | Refusal | No |

Lesser things:

- `put(ref, from, to)` and `merge` leave a member unmended that rule 7 refuses.
- A merge that keeps a reference of version 0, which a colleague has cleared, cannot be saved.
- A key that no longer occurs in a redo drops a later removal of its object, and one that comes to stand for another type of record is believed.

## Random programs

Each has an oracle of its own. The counts add up runs at several of those commits.

| Program | Oracle | Cases | Wrong |
|---|---|---|---|
| Displays, the three writes, redo, merge, resolve, discard, reopening and saves, in all three kinds of session, beside a colleague with more fields | Each write appends a unique token. A save must keep all that the user did not give up | 7,151 sessions | 1, find 8 |
| Keyed and unkeyed creations in lists, sets, indexes, tables and roots, with sums, redos and discards | The same edits, run once on a twin of the data | 3,045 sessions, 495 of them on a 0.6.0 node | 0 |
| Files and alternatives of 0.6.0, merged by 0.7.0, also after an import, a restore or a node's upgrade | Tokens | 1,050 | 0 |
| Those of 0.7.0 after an import or a restore | Tokens | 750 | 0 |
| Those of 0.7.0, resolved by 0.6.0 | Tokens | 400 | 4, find 7 |
| Copied files, copied folders and a restored `NAME.ids`, edited offline | Each object names the one that it must refer to | 240 runs, 1,078 offline edits | 0. 22 discards for a taken id |
| Nested records that are moved, changed, rebuilt and added | Each keeps its unknown and absent fields, or the write is refused | 30,000 writes | 0. 3,999 refused, 1,376 of them though nothing would be lost |
| Every base, mine and theirs of awkward values, by `merge` and `put(ref, from, to)` | `equals` | 1,828 | 0 |
| A tool with a session file, killed at random | No acknowledged edit is lost or doubled, and no colleague's change lost | 60 kills: one seed, three times | 0 |

By hand, 15 ways to store a reference to nothing were tried in four kinds of transaction, and nine in Python. None was stored.

## The changed tests

One check became more lenient than the rules need. `SessionModelTest.checkBase` accepted a null base for any contested part, and its "same change" refusal was not checked against the base. Both are strict again at `55d829b9`.

These were read, and are as strict as the rules allow: `RedoModelTest`, `SessionPropertyTest`, `MergeBaseTest`, `SessionDisplayTest`, `EditorTest`, `ShownVersionsTest`, `UnknownFieldsTest`, `AbsentFieldsTest`, `NestedModel`, `TableMembersTest`, `UnmarkedOldSetsTest`, and the workloads of the audit, the simulation and the torture run.

Not reviewed: Python's tests, `RedoIdsTest`, `HeldIdsTest`, `EntryClashTest`, the rewritten `SessionCopiesTest` and `MemorySessionRestoreTest`, the tests that stored made-up ids, and the others that changed with the fix of find 5.

## Not tried

Rule 8. Several nodes, fail-overs and saves in doubt. History that has expired. More displayed objects than a session remembers. Threads that share a session. A session that stays open through a restore. Merges of bytes and of entries. Random programs in Python, and rule 7 there. Speed.
