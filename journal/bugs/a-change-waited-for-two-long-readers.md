# A hot object's change waited for two long readers in turn

**Found by** the simulation on other seeds. `HotObjectTest.besideLongReadersAChangeWaitsForTheLongestOnlyOnce` failed on 8 of the seeds 1 to 16:
beside bodies of up to 500 ms, changes had a p99 of up to 947 ms.

**Cause.** A client guesses a reader's length from its last five. A print of each grant and wait showed three ways in which a wrong guess added a second long wait.

| cause | fix |
|---|---|
| A reader that claimed to be slow, and was not classed so, had [four times its limit](a-quick-holder-had-four-times-its-limit.md) | It has its own limit |
| A round opened ahead of commits that had waited long for such a reader | A round first lets those commits go that have waited over 20 ms. Only those count that came before it was due, so they cannot starve it |
| A quick reader passed a waiting commit, since it should end before the round did. It then took 500 ms | One that passes a commit holds it up for 20 ms at most. While the long readers hold, it is safe anyway |

`ContentionTest` then showed a fourth, on one seed of 52. Readers of 200 ms passed a waiting commit one after another, since twice their length fitted in a slow holder's limit of 1.6 s.
A reader of over 64 ms now passes only if its own limit fits.

**What failed before.** The second fix alone left 7 of 14 seeds failing, and was dropped as useless. It needed the other two.

**Cost.** A round may begin later, by the limit of one quick reader. A reader that has passed a commit, and has run for over 20 ms when the round ends, runs again. Neither was measured on real nodes.

**Tests.** In `ReservationsTest`, `aChangeThatHasWaitedForALongReaderDoesNotWaitForARoundAsWell`, `aStreamOfWaitingChangesKeepsNoRoundOut`, `aReaderAsLongAsTheSlowOneDoesNotPassAWaitingChange` and
`aReaderThatPassesAWaitingChangeCannotMakeItWaitLongAgain` fail without the fix. `HotObjectTest` is unchanged, and [passes on other seeds](../measurements/scripts-on-other-seeds.md).
