# Review of the tests that changed with the later fixes of 0.8.0

An independent model reviewer read every change to an existing test, checker, workload and user doc between `2f9639455` and `1e366f730`. Nothing was built or run, so that a test passes is its author's word. New tests were judged only where they replace one or are expected to fail.

## Tests

| test | verdict | why |
|---|---|---|
| `QueryCandidatesTest.manyLarge...` | **Weaker** | It read offline straight after the commit, and now retries online for 30 s. The row keeps the old case, which has no test |
| `SecondSiteTest.theHistoryKeepsACommit...` | **Weaker** | Its commit now follows the swap back. So nothing tests that `ShardReader` asks the mirrors for the commit log, which a leader of 0.7.0 can still make necessary |
| `UnseenModifyTest`, `MergeModelTest` | **Weaker,** and as in 0.7.0 | A fix that lost updates was undone. The needless question has a row and an expected failure. The case of over 100 unseen changes was deleted |
| `RenewalTest.aRevokedNode...` | Easier, with reason | It starts a node, since a renewal with none no longer shuts old certificates out. Nothing checks the message that says so |
| `LongOutageTest.aSiteWithAMirrorDown...` | Replaced, as strict | The old test asked for a take-over without `--gone`, which its neighbour forbids. The new one also checks history, a commit and the mirror's return. A tap keeps the mirror that is ahead from halting |
| `OfflineReferencesTest`, new in this range | Replaced | It demanded that the target is shown, and now that the edit is refused and the view stays. A view may lag reads by seconds, so no promise asks for more |
| `LargeUndoTest` | Stricter | Entries must match their objects after each part, and no lagging total may be read. A right total stays an expected failure |
| `SecondSiteTest.theSitesSwap...`, `LostCapacityTest`, `LastingWithdrawalsTest`, `CutOffStatusTest` | As strict | The first forces the order that it assumed. The second's twin demands the exact state. The others follow a deleted request, and check its successor across a restart |
| `ManyLoadersTest`, `TableFormatTest`, `OutfitSamplesTest`, `WorkInAreasTest` | As strict | Each old case stays. Loaders with default settings, and an open transaction, are expected failures with rows |
| `AreasTest`, `AreaGuardsTest`, `VisibleContentionTest`, `HistorySurvivesTest`, `LongOutageTest`'s plans, `UnfinishedSiteChangeTest`, `SharedTransactionTest`, `SiteCommandsTest`, `GroupRootsTest`, `SimulationTest` | Stricter | More cases or closer bounds |
| `FullLinksAndDisksTest`, `VersionOnOneDiskTest`, `ChoiceOfGatewayTest` | Stricter | More seeds, and unequal nodes |
| `PageNumbersTest`, `LostShardNumbersTest`, `BatchesTest`, `DecodedValuesTest`, fixtures, `HopFigures` | As strict | New parameters and names only |
| `Oracle`, `Violation` | Stricter | Ages are checked after a rewind, and a violation cannot pass for an expected failure |
| The loads of the simulation, the audit and the torture run | Broader | They also use plain puts, and the first two also create without keys. That shifts every seed's schedule |
| `AreaMember.mustKeepEdits`, a new checker | **Has an excuse** | It lets a group lose its edits of any lost area. The known issue needs another area in the lost one's shard |
| The drill of the second site, seed 136495 | **Not settled** | A switch-over was refused, and was not traced. The seed then passed in a shorter run, which shows nothing of the first |

## Known issues

| check | result |
|---|---|
| Deleted rows | Each has a plain test with the old load and a bound as close, except for the two that are judged above: large candidates, and a mirror that is down. Two on switch-overs may now meet a later moment, and `InterruptedSwitchOverTest` tries nine. The session's retries had no test, and have one |
| Rows and the README | They match line for line. The README says that a reopened shard does not get a lost one's ids, and elsewhere that it can |
| Expected failures without a row | `TlsTest`, as before. It is listed as a known cost |
| Expected failures that accept too much | Three new ones. `ChoiceOfGatewayTest` takes any assertion. `LargeUndoTest.aSumCounts...` also takes an undo that stops, and `NextRunOfflineTest` a failure of its own control. Nineteen older ones take any `AssertionError` |

## Docs

| sentence | verdict |
|---|---|
| After a take-over all commits wait for a shard that is behind | **Narrower.** The guarantees still say that a shard without a quorum stops only the transactions that need it. It is the price of a fixed loss |
| A rehearsal gets a right back whole if its upgrade is unfinished | **Narrower** than "a restore has the rights of its backup", though never above the original's right |
| A group is denied other roots and baselines, and its clients of 0.7.0 are turned away | It keeps more secret, and **breaks programs that follow 0.7.0's docs.** The changelog says so. The page on upgrades omits that those clients work until `upgrade finish` |
| A sum throws during a large undo | A refusal for a wrong total. It stays an open bug |
| The failure model and the limits | Unchanged |
| All others | As strong or stronger |

The expected failures, the deleted case of a merge, the renewal's message and the wording have since been mended, and the wait after a take-over is a known issue. The rest is in [open work](../open-work.md).
