# The programs of the faults of 0.6.0, run again

Independent model testers had written a program for most of the ordinary faults that stopped a node of 0.6.0, or hid from its operator. They use real processes, and are not in the repository.
They ran three times at `3abc7516`, three at a time on four cores of a busy machine, with no rerun. One more round of the first eight, at `e69838b6`, passed too.

| program | passed | note |
|---|---|---|
| `ResetDuringADialMutesANode` | 3 of 3 | |
| `BadSectorKeepsANodeDown` | 3 of 3 | It ends after about 40 s, within the minute of grace and with `status` degraded. So it shows that the node goes on, and not the repair |
| `PassingReadErrorEndsANode` | 3 of 3 | |
| `PartitionWithoutEpoll` | 3 of 3 | Healthy 4, 6 and 4 s after a partition of 119 s |
| `ClientOutOfThreads` | 3 of 3 | |
| `LeakedConnectionsShutOperatorOut` | 3 of 3 | |
| `EditsBesideGarbage` | 3 of 3 | |
| `OlderJacksonMeetsNull` | 3 of 3 | On Jackson 2.19.2 |
| A certificate without a role | 3 of 3 | Denied after 1 s, with the reason. The admin has a `browser.p12`. Only the script's port was changed |

The lesser faults of [the set-up and the pages](../bugs/small-faults-of-set-up-and-pages.md) and [the codec](../bugs/small-faults-of-the-codec.md) had no such programs, and nor had the heap under other collectors. Only the test suite covers them.

## The known issues' tests

Each link in the [known issues](../../docs/known-issues.md) was compared with the tests that are expected to fail. Five cases that the page named had none, and now have one:

| case | test | how it fails |
|---|---|---|
| `revert` stores fields that a record refuses together | `RevertTest` | `WrongTypeException` |
| A plain `put` clashes after a take-over | `SecondSiteTest` | `ConflictException` |
| A page that was not checked before an own commit, offline | `OwnWorkOfflineTest` | `UnavailableException` |
| A query offline, without a cache file | `QueryCandidatesTest` | `UnavailableException` |
| Additions to one sum are slow | `StarvedNodesTest` | 300 take 7.8 s, over twice as long as separate updates |

Still without a test are an edit's many retries beside a hot object, `BootstrapMethodError` after a full stack, and an offline query whose cache has no room.

## What was left as a limit

| case | why |
|---|---|
| A disk that another program filled before the node's first start | With no earlier measurement, it looks like a small disk. `status` names the node, and its log gives the size of its data |
| Offline reads of a value that has not come, or of an unchecked page | [No state has both](../bugs/cut-off-before-changes-arrive.md) the old value and the client's later commit. The read is refused |
| Offline reads after a crash, if an earlier run's commit was resolved | Nobody knows what it wrote, so any object may be outdated |
| A full stack | Only a check of the stack in every call would prevent it. That was not tried |
| Busy carriers, a lagging site node, and locks during a transfer | Not worked on |
