# A second reading of the tests and promises that changed for 0.6.0

An independent model reviewer compared each with `0fd4656b` and with the promises. It read the changes, and ran only the tests that it changed.

| change | verdict |
|---|---|
| `BackupModelFixture` and `RestoreTest` pass `--abandon-later-commits` | **Too wide, and restored.** The option turns off the checks of commits and baselines, and every promotion had it. Now only one with an earlier promoted restore beside it has, and it must first be refused without |
| `EntryClashTest`, a route's ids | **Weaker, and restored.** The test's load had been changed until it passed. That of 0.5.0 is back beside it, and is expected to fail: a redo gives new ids where 0.5.0 kept them |
| `HistoryCommandsTest` | As strict. It compares the same objects. It no longer restarts an original that it has declared gone, which would now be retired |
| `ChangedIndexesTest` | Stricter. Nodes beyond an eighth of the cache are now followed, and the test demands that they go first |
| `LedgerTest` | As strict as the promises. Nothing of 0.5.0 changed. An expected failure that demanded a ledger without a bound now demands that a forgotten term is not trusted. No test runs a session through that many elections |
| `SessionCopiesTest` | New. One refusal became a save whose values are checked, and the case that must still be refused has a test |
| `SessionModelTest`, a null base | New. It allows one only if the session saw another value of a field that the edit also changed, and there it forbids a base. That is the Javadoc's rule. It is null more often than in 0.5.0, which also allowed null |
| The audit's `Outcomes` | Stricter. A short timeout now fails beside one fault unless its own client was frozen or cut off |
| The audit's `Editor` | As strict. It records an alternative's `InDoubtException` as unavailable, which is what 0.5.0 threw there. The save must still lack that edit |
| The audit's `Holds` | The same condition, moved to `Recording` |
| `ShortAuditTest` | New, with every rule. It has no flood and no short timeouts, so it says nothing about those |
| `RollingUpgradeTest` | As strict. The lines moved to `MixedCluster`, and each assertion is still there |
| `Clocks.onWrongAnswer` | **Too wide, and [narrowed](../bugs/a-brief-agreement-ended-the-wait-for-clocks.md)** |
| `LastingWork`, [an edit in doubt](a-checker-forgot-an-edit-in-doubt.md) | As strict as the promise. The doubt covers one edit, and ends with the next that returns or with a reopening. An edit that was only refused still may not show |

## The manual

`docs/limits.md` lost nothing. It gained the limit of an alternative's edit. In `docs/guarantees.md`:

| sentence | verdict |
|---|---|
| A backup that is restored twice is outside the model only "from folders that know nothing of each other" | Stronger |
| The exception for a `read`'s rerun within 100 ms is gone | Stronger |
| Locks outlast interrupted threads, and need no round trips of under 0.9 s during a transfer | Stronger |
| An update that still queues near its timeout is refused | New, and within "delay or refuse" |
| The bounds on a hot object's reads, and on a node's heap and descriptors | New |
| A client that does not read may be disconnected, and the link to the known issues | The same |

**One promise is weaker,** on the page on editing and in the Javadoc of `redo`. Release 0.5.0 kept the ids of objects that were created as many, in the same order, from the same reads. That could hand a held id to another object. The loss is a known issue, with tests that are expected to fail.
