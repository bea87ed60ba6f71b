# The client's guards, by mutation

## Problem

Two guards of the server could be switched off with every test still passing. The client's commit and read paths are about to be rebuilt too, so we
wanted to know which of their guards any test would miss.

## Method

We read `Cache`, `Page`, `Fetcher`, `Session`, `Committer`, `Run` and `Tx`, and listed 87 conditions or statements that exist to prevent a wrong
value, outcome or error. The list is model-made, not exhaustive. Each mutant changes one of them, is compiled alone, and runs against the client module's
tests until the first failure. The unchanged code passed in the same harness.

Only the client's own tests were run, without those of timers, of choosing a gateway and of certificates. The simulation or the tests against real servers
may catch some of the survivors, but they do not point at the guard. The test that reading allocates nothing was left out: it failed for unrelated mutants
when test classes ran side by side. The memory ordering in `Page` was not mutated, since no deterministic test can show it.

## Result

45 mutants were caught and 42 survived. Of the survivors, 41 now fail a direct test, and one guard was needless and is deleted: a void cache
has no tracked pages, so there is nothing in it to refresh.

The model test of the cache caught most of what concerns ranges of numbers. What survived was what its well-behaved gateway never does, such as
late answers from a dropped connection, and nearly all of a transaction's own rules: even reading one's own writes had no test in the module.

| class | guard | before | first test to fail without it |
|---|---|---|---|
| `Cache` | An answer may not go back | **survived** | `CacheGuardsTest.theCacheNeverGoesBack` |
| `Cache` | Changes apply only to tracked pages | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | A gap freezes tracked pages | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | A page that is no longer tracked is frozen | caught | `TrafficTest.aPageThatChangesUnreadIsForgottenAndLaterCostsOnlyItsChanges` |
| `Cache` | `find` stops at the verified number | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | `find` refuses a head newer than the snapshot | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | Only a whole page is added | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | Only a page fetched from number 0 is added | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | Only a whole answer verifies a page | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | An answer verifies a page only if it reaches back far enough | **survived** | `CacheGuardsTest.anAnswerThatLeavesOutSomeNumbersNeitherVerifiesNorTracksAPage` |
| `Cache` | Tracking starts only on a page verified up to the snapshot | **survived** | `CacheGuardsTest.anAnswerThatLeavesOutSomeNumbersNeitherVerifiesNorTracksAPage` |
| `Cache` | Tracking replays the changes since the snapshot | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | A page tracked again is not forgotten | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | The verified number never goes back | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | A head only moves forward | **survived** | `CacheGuardsTest.aReplayedChangeDoesNotCostTheValueThatIsCached` |
| `Cache` | A value fills only its own version | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | An own write fills only its own version | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | An own commit adds only a page that was empty | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | An own commit past the cache is not taken in | **survived** | `CacheGuardsTest.aCommitThatTheCacheHasNotReachedAddsNoPage` |
| `Cache` | A decoded value is kept only for its version | **survived** | `CacheGuardsTest.whatWasDecodedFromAnEarlierVersionIsNotKept` |
| `Cache` | A slot left out is unused only if all was asked for | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | No writing in place under an open view | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Cache` | A replaced cache is void | caught | `ConsistencyTest.aRestoredDatabaseVoidsTheCacheAndOpenTransactions` |
| `Page` | `find` stops at the verified number | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Page` | `find` refuses a head newer than the snapshot | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Page` | A decoded value is for one version | **survived** | `CacheGuardsTest.aDecodedValueServesOnlyItsVersionAndItsDecoder` |
| `Page` | A decoded value is for one decoder | **survived** | `CacheGuardsTest.aDecodedValueServesOnlyItsVersionAndItsDecoder` |
| `Page` | `newest` follows the heads | caught | `CacheModelTest.everyCopyIsCurrentThroughoutItsRange` |
| `Page` | A changed page is saved again | caught | `CacheFileTest.aRestartFetchesOnlyWhatChanged` |
| `Fetcher` | The pages that came are those asked for | **survived** | `ReadGuardsTest.aPageThatWasNotAskedForIsNotTakenIn` |
| `Fetcher` | A withheld value is fetched | caught | `TrafficTest.staleNeighboursComeWithOneMiss` |
| `Fetcher` | No delta from a base newer than the snapshot | **survived** | `ReadGuardsTest.anOldVersionIsNotAskedForAsADeltaFromANewerOne` |
| `Fetcher` | A check reaches back to the snapshot | **survived** | `ReadGuardsTest.aCheckTellsOfAChangeThatAnotherThreadHasFetchedMeanwhile` |
| `Fetcher` | A fetch reaches back to the verified number | caught | `TrafficTest.aCreateNeverTakesASlotThatAnotherClientHasUsed` |
| `Fetcher` | A void cache is not refreshed | **survived** | Deleted |
| `Fetcher` | A sync asks for a quorum read | caught | `ConsistencyTest.aWarmReadUsuallyCostsOneSync` |
| `Session` | Answers of a dropped connection are ignored | **survived** | `SessionTest.aConnectionThatWasLeftHasNoMoreSay` |
| `Session` | The close of a dropped connection is ignored | **survived** | `SessionTest.aConnectionThatWasLeftHasNoMoreSay` |
| `Session` | Changes count only once the session is open | **survived** | `SessionTest.changesBeforeTheWelcomeDoNotMoveTheCache` |
| `Session` | An untrusted cache is replaced | **survived** | `SessionTest.aCacheFromAnotherHistoryOfTheSameDatabaseIsGivenUp` |
| `Session` | Another database's cache is replaced | **survived** | `SessionTest.aCacheOfAnotherDatabaseIsGivenUpWhateverTheGatewaySays` |
| `Session` | A lost session leaves a gap | caught | `ConsistencyTest.decodedValuesAreSharedPerVersionAndRefreshedAfterAGap` |
| `Session` | A call that timed out is not sent later | **survived** | `SessionTest.aCallThatTimedOutInTheQueueIsNeverSent` |
| `Session` | No call of a void cache is sent | caught | `ConsistencyTest.aRestoredDatabaseVoidsTheCacheAndOpenTransactions` |
| `Session` | A page being fetched is not forgotten | **survived** | `SessionTest.aPageIsNotForgottenWhileItIsBeingFetched` |
| `Session` | A closed client takes no calls | **survived** | `SessionTest.aClosedSessionTakesNoCalls` |
| `Session` | Calls wait for the session to open | **survived** | `SessionTest.aCallWaitsUntilTheSessionIsOpen` |
| `Session` | A referral waits for the calls in flight | **survived** | `SessionTest.aReferralIsFollowedOnlyOnceNoCallWouldBeLost` |
| `Committer` | A lost reply is resolved | caught | `ConsistencyTest.objectsWrittenTogetherAlwaysReadAlike` |
| `Committer` | An unknown outcome is resolved | caught | `OutcomeTest.aForgottenOutcomeIsInDoubtAndNeverAborted` |
| `Committer` | A commit that was never sent is not in doubt | **survived** | `CommitGuardsTest.aCommitThatWasNeverSentIsNotInDoubt` |
| `Committer` | Only a commit or a fence ends a doubt | caught | `OutcomeTest.aForgottenOutcomeIsInDoubtAndNeverAborted` |
| `Committer` | A lane in doubt is not used again | caught | `OutcomeTest.aCommitInDoubtStaysResolvableByAnotherClient` |
| `Committer` | Another database's id is unknown | caught | `OutcomeTest.aCommitInDoubtStaysResolvableByAnotherClient` |
| `Committer` | A forgotten id is unknown, not aborted | **survived** | `CommitGuardsTest.anIdThatTheClusterHasForgottenResolvesToUnknown` |
| `Committer` | A commit names the locks that it relies on | **survived** | `CommitGuardsTest.aCommitNamesTheLocksOnWhatItReadsOrWritesAndNoOthers` |
| `Committer` | A commit that is too old checks its reads | caught | `LostVersionsTest.aCheckOfTheReadsThatIsOutrunAsksAgainAtALaterNumber` |
| `Committer` | A conflict that names nothing is looked into | **survived** | `CommitGuardsTest.aConflictThatNamesNothingIsCheckedAndNotBelieved` |
| `Committer` | A final refusal is thrown | **survived** | `CommitGuardsTest.aFinalRefusalIsThrownAndTheCommitIsNotSentAgain` |
| `Run` | A read joins the read set | caught | `TrafficTest.aCreateNeverTakesASlotThatAnotherClientHasUsed` |
| `Run` | A number is shown only after a sync | caught | `ConsistencyTest.aReadNeverShowsANumberFromBeforeItsCall` |
| `Run` | A read stays at the number that it showed | caught | `LostVersionsTest.aReadRunsTwiceAtMost` |
| `Run` | A confirmed read still needs an answer | **survived** | `ReadGuardsTest.aReadThatHasItsPlaceStillEndsWithAnAnswer` |
| `Run` | An unconfirmed read syncs | caught | `TrafficTest.staleNeighboursComeWithOneMiss` |
| `Run` | A run of a void cache does not stand | **survived** | `ReadGuardsTest.whatABodyThrowsOfAReplacedDatabaseDoesNotReachTheCaller` |
| `Run` | An evicted page is checked by the servers | caught | `ConsistencyTest.aReadOfAPageThatHasBeenEvictedStillConflicts` |
| `Run` | An unverified page is checked by the servers | caught | `ConsistencyTest.theOfflineViewNeverMixesTwoTimes` |
| `Run` | Newer cached versions are conflicts | caught | `TrafficTest.staleNeighboursComeWithOneMiss` |
| `Run` | No advance over unchecked pages | caught | `ConsistencyTest.objectsWrittenTogetherAlwaysReadAlike` |
| `Run` | A stale run does not advance | caught | `ConsistencyTest.objectsWrittenTogetherAlwaysReadAlike` |
| `Run` | Only what was read conflicts | caught | `ConsistencyTest.aLongTransactionOutlivesItsGatewayAndItsSnapshot` |
| `Run` | Only a newer version conflicts | **survived** | `ReadGuardsTest.aChangeFromBeforeTheSnapshotIsNoConflictThoughThePageIsOlder` |
| `Run` | A deletion conflicts with a blind write | **survived** | `CommitGuardsTest.aBlindWriteIsDoomedByADeletionAndByNothingElse` |
| `Run` | A blind write conflicts with nothing else | **survived** | `CommitGuardsTest.aBlindWriteIsDoomedByADeletionAndByNothingElse` |
| `Tx` | A transaction without writes syncs | caught | `ConsistencyTest.aReadOfAPageThatHasBeenEvictedStillConflicts` |
| `Tx` | A stale transaction is not sent | caught | `OutcomeTest.aWriterOfAHotObjectReservesItBeforeItCommitsAndKeepsItForTheRerun` |
| `Tx` | `put` reads its object | caught | `OutcomeTest.aCommitThatIsKnownToBeDoomedIsNotSent` |
| `Tx` | `delete` reads its object | **survived** | `CommitGuardsTest.onlyAnObjectThatExistsCanBeWritten` |
| `Tx` | `overwrite` needs an object | **survived** | `CommitGuardsTest.onlyAnObjectThatExistsCanBeWritten` |
| `Tx` | `overwrite` after `put` stays a put | **survived** | `CommitGuardsTest.aNewObjectIsReadAsAbsentAndStaysACreationWhenOverwritten` |
| `Tx` | An object that it deleted cannot be written | **survived** | `CommitGuardsTest.onlyAnObjectThatExistsCanBeWritten` |
| `Tx` | It reads its own writes | **survived** | `CommitGuardsTest.onlyAnObjectThatExistsCanBeWritten` |
| `Tx` | Its own writes cannot be read after its end | **survived** | `CommitGuardsTest.aTransactionSeesItsOwnWritesUntilItEndsAndCommitsOnce` |
| `Tx` | It commits once | **survived** | `CommitGuardsTest.aTransactionSeesItsOwnWritesUntilItEndsAndCommitsOnce` |
| `Tx` | A create reads its slot | **survived** | `CommitGuardsTest.aNewObjectIsReadAsAbsentAndStaysACreationWhenOverwritten` |
| `Tx` | A restored id must be unused | **survived** | `CommitGuardsTest.aRestoreNeverWritesOverAnIdThatWasUsed` |
| `Tx` | Reads are limited | **survived** | `CommitGuardsTest.readsPastTheLimitAreRefusedAtOnce` |
