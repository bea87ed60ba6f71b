# Mutating the server's guards

## The problem

All 493 tests of the first release, and 12,000 simulation seeds, passed with two safety guards switched off: the check that a shard did not move
during staging, and the voiding of an acknowledgement when its link is lost. Counting one fsync as a majority failed only 2 seeds in 1,000. Random
faults seldom open the one window that a guard closes, and this code is about to be rearranged.

## What we chose

Short scripts, in which one thing goes wrong at one moment. `ScriptedNetwork` runs nodes on one thread with instant messages and disks. A script
holds back messages, stalls a disk, crashes a node or moves the clock.

| tests, in `server` | drive |
|---|---|
| `replication` | `Raft` and `QuorumRead` alone, over a state machine of plain text |
| `guards` | Whole nodes, only by messages, disk and status. `Cluster` and `Client` are the only files that build a node or open a session |

We did not script `Commits`, `Stager` or `Replica` through their constructors, since such tests would be rewritten with the code that they protect. The
simulation's `Scene` would survive that too, but it has real clients, which retry and so hide a refusal, and its network picks its own timing.

## Method

We read each class of the commit, read and recovery paths, and wrote one edit for each guard that switches it off. Each edited class was compiled
from a scratch copy ahead of the real classes, and only the direct tests ran. That takes a few seconds a mutant, and under five minutes for all of them
in five processes. No switch is in the product.

The list is model-written from reading, so it can miss a guard. It leaves out what only bounds load or speeds things up, and it does not cover
reservations, the gateway's value and page caches, the store's tables or the client.

## Results

The first scripts left 26 of 232 mutants alive, and 4 more edits no longer matched the code. No script found a wrong answer in the real code. Two
survivors were needless, and are deleted:

| guard | why it can never fire |
|---|---|
| `Sequencer` compared its term with the log's | A node drops its sequencer in the step in which it stops leading, and cannot lead again in that step. `Raft.propose` still halts on a verdict of another term. **This holds only while the sequencer steps with the log** |
| `CommitChecks` checked that an id is in range | A negative id breaks the ascending order, and a larger one is on no page that was handed out |

The other survivors got tests. The most serious was `Commits` telling the sequencer that it had checked up to the present, rather than up to the
start of staging: that loses an update, and the first scripts replaced a read only before staging or after the request had left.

Each of these 233 mutants now fails a direct test. The table names one such test. The three guards from above are in bold.

| class | guard | fails without it |
|---|---|---|
| `Raft` | A node ignores messages of another database | `ElectionTest.nodeOfAnotherDatabaseIsIgnored` |
| | A vote needs a log at least as new | `ElectionTest.voterRefusesALogThatIsShorterOrEndsInAnOlderTerm` |
| | A later last term beats a longer log | `ElectionTest.voterRefusesALogThatIsShorterOrEndsInAnOlderTerm` |
| | One vote in a term | `ElectionTest.voterGivesOneVoteInATermEvenAcrossARestart` |
| | A vote records its term | `ElectionTest.voteLeavesOnlyOnceItsTermIsDurable` |
| | A vote waits for its term's fsync | `ElectionTest.voteLeavesOnlyOnceItsTermIsDurable` |
| | Leader stickiness | `ElectionTest.voterThatHearsItsLeaderRefuses` |
| | A pre-vote raises no term | `ElectionTest.voteLeavesOnlyOnceItsTermIsDurable` |
| | A candidate waits for its term's fsync | `ElectionTest.candidateAsksOnlyOnceItsTermIsDurable` |
| | A leader of an earlier term is refused | `FollowerTest.refusesALeaderOfAnEarlierTerm` |
| | A second leader in a term halts the node | `ReplicationTest.secondLeaderInOneTermHaltsTheNode` |
| | An answer in a later term deposes the leader | `ReplicationTest.leaderStepsDownWhenAnAnswerNamesALaterTerm` |
| | Only this term's acknowledgements count | `ReplicationTest.acknowledgementOfAnEarlierTermDoesNotCount` |
| | A follower commits only what matches | `FollowerTest.acknowledgesAndAppliesOnlyWhatMatchesTheLeader` |
| | An empty node takes no entries | `FollowerTest.emptyNodeTakesNoEntriesBeforeASnapshot` |
| | A follower answers only in a durable term | `FollowerTest.acknowledgesNothingUntilTheTermIsDurable` |
| | A start counts as rejoining | `FollowerTest.countsOnceItsOwnMarkerIsCommittedAndOnItsDisk` |
| | Terms jump when a group re-forms | `ElectionTest.termsDoNotRepeatWhenEveryDiskIsRolledBack` |
| | Nobody vouches for an empty disk | `ElectionTest.operatorMayVouchForADiskButNotForAnEmptyOne` |
| | A verdict is logged only in its term | `ReplicationTest.commitResultOfOneTermIsNeverLoggedInAnother` |
| | A leader is established only by its first commit | `ElectionTest.restartedVoterDoesNotCountAfterAnElectionThatAMajorityWon` |
| | Voters change one step at a time | `ReplicationTest.votersChangeOneCommittedStepAtATime` |
| | Voters change only after the term's first commit | `ReplicationTest.newLeaderChangesNoVotersUntilItHasCommitted` |
| | A change of voters keeps a quorum | `ReplicationTest.changeThatWouldCostTheQuorumIsNotMade` |
| | A leader without a quorum steps down | `ElectionTest.leaderWithoutAQuorumStepsDown` |
| | A new leader gives no read index before it commits | `QuorumReadTest.newLeaderNamesNoIndexUntilItHasCommitted` |
| | A rejoining voter confirms no read | `QuorumReadTest.restartedVoterConfirmsNothing` |
| | An old snapshot is not installed | `SnapshotTransferTest.latePiecesDoNotTakeAFollowerBack` |
| | A snapshot of held entries keeps the log | `FollowerTest.snapshotOfEntriesThatItHoldsKeepsThoseAfterThem` |
| | An installed snapshot is logged | `FollowerTest.snapshotIsAcknowledgedOnlyOnceItIsDurable` |
| | A snapshot moves the commit index only once it is held | `FollowerTest.piecesOfTwoSnapshotsAreNeverJoined` |
| | Logged pieces are replayed | `FollowerTest.snapshotIsAcknowledgedOnlyOnceItIsDurable` |
| `SnapshotAssembler` | Pieces are joined only in order | `FollowerTest.piecesOfTwoSnapshotsAreNeverJoined` |
| | Pieces of two snapshots are not joined | `FollowerTest.piecesOfTwoSnapshotsAreNeverJoined` |
| | A first piece discards an unfinished snapshot | `FollowerTest.piecesOfTwoSnapshotsAreNeverJoined` |
| `Election` | Only granted votes count | `ElectionTest.refusalsAndVotesOfAnotherBallotOrOfALearnerDoNotCount` |
| | Only this ballot's votes count | `ElectionTest.refusalsAndVotesOfAnotherBallotOrOfALearnerDoNotCount` |
| | Only voters' votes count | `ElectionTest.refusalsAndVotesOfAnotherBallotOrOfALearnerDoNotCount` |
| | Half of the votes is no majority | `ElectionTest.restartedVoterDoesNotMakeAMajority` |
| | A rejoining voter makes no majority | `ElectionTest.restartedVoterDoesNotMakeAMajority` |
| | A rejoining candidate needs every vote | `ElectionTest.restartedCandidateCannotWinWithAMajority` |
| | Re-forming needs every voter | `ElectionTest.groupReformsOnceEveryVoterIsBack` |
| | Re-forming needs the incarnations of the pre-vote | `ElectionTest.reformingNeedsTheIncarnationsThatGrantedThePreVote` |
| | Rejoining voters count only in a re-formed term | `ElectionTest.restartedVoterDoesNotCountAfterAnElectionThatAMajorityWon` |
| `Leader` | **One fsync is no majority** | `ElectionTest.restartedVoterDoesNotCountAfterAnElectionThatAMajorityWon` |
| | Half of the fsyncs is no majority | `ReplicationTest.halfOfTheVotersIsNoMajority` |
| | The leader counts itself only after its fsync | `ReplicationTest.oneFollowersFsyncIsNoMajority` |
| | Only this term's entries commit by counting | `ReplicationTest.entryOfAnEarlierTermIsNotCommittedByCountingItsCopies` |
| | A rejoining follower does not count | `ElectionTest.restartedVoterDoesNotCountAfterAnElectionThatAMajorityWon` |
| | A restart voids a follower's acknowledgements | `ReplicationTest.restartedFollowerCountsOnlyAfterACommitWithoutIt` |
| | A refusal is no acknowledgement | `ReplicationTest.refusalIsNoAcknowledgement` |
| | A restarted follower needs a new marker | `ReplicationTest.restartedFollowerCountsOnlyAfterACommitWithoutIt` |
| `Follower` | Entries must follow the log | `FollowerTest.refusesEntriesThatDoNotFollowItsLog` |
| | Held entries are not cut off | `FollowerTest.repeatedAppendCutsNothingOff` |
| | Conflicting entries are replaced | `FollowerTest.conflictingEntriesAreReplacedOnDiskToo` |
| | Only durable entries are acknowledged | `FollowerTest.acknowledgesOnlyWhatIsDurable` |
| | Only matching entries are acknowledged | `FollowerTest.acknowledgesAndAppliesOnlyWhatMatchesTheLeader` |
| | Admission names the incarnation | `FollowerTest.countsOnceItsOwnMarkerIsCommittedAndOnItsDisk` |
| | Admission needs the marker committed | `ElectionTest.restartedVoterDoesNotCountAfterAnElectionThatAMajorityWon` |
| | Admission needs the marker durable | `FollowerTest.countsOnceItsOwnMarkerIsCommittedAndOnItsDisk` |
| | A different committed predecessor halts the node | `FollowerTest.haltsIfTheLeaderLacksWhatItHasApplied` |
| | A different committed entry halts the node | `FollowerTest.haltsIfTheLeaderLacksWhatItHasApplied` |
| `RaftLog` | Replacing entries lowers the durable index | `FollowerTest.fsyncOfReplacedEntriesDoesNotCoverTheirReplacements` |
| | A late fsync does not cover replacements | `FollowerTest.lateFsyncOfReplacedEntriesDoesNotCoverTheirReplacements` |
| | A snapshot resets the durable index | `FollowerTest.fsyncOfTheLogThatASnapshotReplacesDoesNotCoverIt` |
| | A term is logged | `FollowerTest.acknowledgesNothingUntilTheTermIsDurable` |
| | A checkpoint logs the term again | `RecoveryGuardsTest.checkpointKeepsTheTermOfAVote` |
| | A gap in the log halts the node | `FollowerTest.doesNotStartOnALogWithAGap` |
| `QuorumRead` | A read waits for the leader's index | `QuorumReadTest.laggingFollowerWaitsUntilItHasAppliedTheLeadersCommits` |
| | A read joins the next round | `QuorumReadTest.readDoesNotJoinARoundInFlight` |
| | The leader's answer must be of this round | `QuorumReadTest.leadersAnswerToAnEarlierRoundIsNotUsedAgain` |
| | A voter's answer must be of this round | `QuorumReadTest.votersAnswerToAnEarlierRoundIsNotUsedAgain` |
| | An answer to an unasked round is ignored | `QuorumReadTest.answerToARoundThatWasNeverAskedOrFromAnotherDatabaseIsIgnored` |
| | An answer of another database is ignored | `QuorumReadTest.answerToARoundThatWasNeverAskedOrFromAnotherDatabaseIsIgnored` |
| | A later term does not confirm | `QuorumReadTest.voterInALaterTermDoesNotConfirmTheOldLeader` |
| | A read needs a majority | `QuorumReadTest.halfOfTheVotersIsNoMajority` |
| | A read needs a leader's index | `QuorumReadTest.formerLeaderReadsThroughItsSuccessor` |
| `Validator` | The client must be known and the caller's | `SequencerGuardsTest.requestOfAnUnknownClientOrInAnothersNameIsRefused` |
| | A transaction is decided once | `SequencerGuardsTest.repeatedRequestCommitsOnce` |
| | Expired writes do not commit | `SequencerGuardsTest.commitIsRefusedOnceItsStagedWritesMayHaveBeenDropped` |
| | **The shard did not move during staging** | `MoveGuardsTest.commitIsRefusedIfItsShardMovedDuringStaging` |
| | The locks must be the caller's | `SequencerGuardsTest.requestOfAnUnknownClientOrInAnothersNameIsRefused` |
| | Its locks still stand | `SequencerGuardsTest.commitIsRefusedIfItsLockExpiredDuringStaging` |
| | No write to a locked object | `SequencerGuardsTest.lockTakenDuringStagingStopsWritesDeletionsAndOtherLocks` |
| | No deletion of a locked object | `SequencerGuardsTest.lockTakenDuringStagingStopsWritesDeletionsAndOtherLocks` |
| | Reads are checked against this term's commits | `SequencerGuardsTest.commitThatWaitedForAReservationIsValidatedAgain` |
| | Blind writes are checked against deletions | `SequencerGuardsTest.blindWriteConflictsWithADeletionDuringStaging` |
| | Reads are checked against earlier terms | `SequencerGuardsTest.newLeaderFindsAConflictOfTheTermBefore` |
| | A check past the feed's memory is refused | `SequencerGuardsTest.requestOlderThanTheSequencerRemembersIsRefused` |
| | A gap between the two tables is refused | `SequencerGuardsTest.requestIsRefusedIfChangesAreForgottenBeforeTheyAreCommitted` |
| `Sequencer` | A sequencer ends with its leadership | `SequencerGuardsTest.leaderDecidesNothingUntilItHasAppliedEarlierTerms` |
| | The clock moves before validation | `SequencerGuardsTest.expiryIsJudgedAtTheTimeOfTheEntryThatWouldHoldTheCommit` |
| | An answer waits for an entry of its own | `SequencerGuardsTest.leaderAnswersNoQuestionWithoutAMajority` |
| | A parked commit is validated again | `SequencerGuardsTest.commitThatWaitedForAReservationIsValidatedAgain` |
| | Resolving logs a fence | `CommitGuardsTest.commitIsCalledAbortedOnlyOnceItIsFenced` |
| | Resolving finds an earlier outcome | `CommitGuardsTest.commitWhoseResultIsLostIsResolvedAndNotAskedAgain` |
| | Only the owner or an admin resolves | `SequencerGuardsTest.onlyItsOwnerOrAnAdminFencesATransaction` |
| | Only the owner locks | `SequencerGuardsTest.nobodyTakesReleasesOrRenewsALockInAnothersName` |
| | An ended lock is not taken again | `SequencerGuardsTest.lateCopyOfARequestDoesNotTakeAnEndedLockAgain` |
| | A repeated request keeps its lock | `SequencerGuardsTest.repeatedRequestForALockThatStandsIsGranted` |
| | A lock excludes other locks | `SequencerGuardsTest.lockTakenDuringStagingStopsWritesDeletionsAndOtherLocks` |
| | Only the owner unlocks | `SequencerGuardsTest.nobodyTakesReleasesOrRenewsALockInAnothersName` |
| | Only the owner renews | `SequencerGuardsTest.nobodyTakesReleasesOrRenewsALockInAnothersName` |
| `SpeculativeState` | A verdict waits for its entry | `SequencerGuardsTest.conflictDoesNotLeaveWithAnEarlierEntryThanItsCause` |
| | A conflict waits for the commit that caused it | `SequencerGuardsTest.conflictDoesNotLeaveWithAnEarlierEntryThanItsCause` |
| | A conflict waits for the right entry | `SequencerGuardsTest.conflictDoesNotLeaveWithAnEarlierEntryThanItsCause` |
| | Proposed commits are validated against | `SequencerGuardsTest.commitThatWaitedForAReservationIsValidatedAgain` |
| | Each term logs an epoch | `SequencerGuardsTest.commitResultOfATermThatEndedUncommittedNeverLeaves` |
| | A pause does not advance the log's clock | `SequencerGuardsTest.leadersPauseDoesNotEndLocks` |
| `NodeCore` | Only an established leader decides | `SequencerGuardsTest.leaderDecidesNothingUntilItHasAppliedEarlierTerms` |
| | Staged writes are recovered | `RecoveryGuardsTest.checkpointKeepsWritesThatAreStagedAndUndecided` |
| | Replicas wait for a quorum read | `ReplicaGuardsTest.countsOnlyOnceWhatItMissedIsRepairedAndCheckpointed` |
| | A revoked node is ignored | `CommitGuardsTest.revokedNodeIsIgnored` |
| `Ledger` | A number must lie within its epoch | `ReadGuardsTest.cacheIsTrustedOnlyWithinThisDatabasesHistory` |
| | An unknown epoch is not trusted | `RecoveryGuardsTest.nodeHaltsOnASnapshotThatLacksWhatItHasApplied` |
| | A page must have been handed out | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | A shard's first pages are reserved | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | Locks lapse on the log's clock | `SequencerGuardsTest.commitIsRefusedIfItsLockExpiredDuringStaging` |
| | A snapshot holds the locks | `RecoveryGuardsTest.checkpointKeepsOutcomesLocksAndRevocations` |
| | A snapshot holds the revocations | `RecoveryGuardsTest.checkpointKeepsOutcomesLocksAndRevocations` |
| `Clients` | An older outcome is unknown, not aborted | `SequencerGuardsTest.forgottenOutcomeIsUnknownAndNeverAborted` |
| | A forgotten client's outcome is unknown | `SequencerGuardsTest.forgottenOutcomeIsUnknownAndNeverAborted` |
| `Feed` | A snapshot of another history halts the node | `RecoveryGuardsTest.nodeHaltsOnASnapshotThatLacksWhatItHasApplied` |
| | A gap voids the remembered changes | `ReadGuardsTest.gapInTheFeedClosesSessionsAndVoidsWhatTheGatewayRemembers` |
| | A snapshot holds the unsettled decisions | `RecoveryGuardsTest.checkpointKeepsDecisionsThatItsReplicaHasYetToApply` |
| | A decision is kept until all its shards settle | `RecoveryGuardsTest.decisionOnTwoShardsIsKeptUntilBothHaveSettledIt` |
| | Replay skips what is applied | `RecoveryGuardsTest.replicaResumesInTheMiddleOfABatch` |
| `Placer` | The floor needs a majority's checkpoints | `MoveGuardsTest.oldReplicaStaysUntilMostOfTheNewOnesHaveCheckpointed` |
| | A joining replica counts only when ready | `MoveGuardsTest.newReplicaCountsOnlyOnceItHasTheShard` |
| | A replaced replica stays until the new ones checkpoint | `MoveGuardsTest.oldReplicaStaysUntilMostOfTheNewOnesHaveCheckpointed` |
| `Commits` | Reads are checked against the feed | `CommitGuardsTest.blindWriteConflictsWithADeletionInTheFeed` |
| | Blind writes are checked against the feed | `CommitGuardsTest.blindWriteConflictsWithADeletionInTheFeed` |
| | A snapshot past the feed's memory is refused | `CommitGuardsTest.snapshotOlderThanTheFeedRemembersIsRefused` |
| | Every written shard needs its majority | `CommitGuardsTest.everyWrittenShardNeedsItsOwnMajority` |
| | An acknowledgement counts for its own shard | `CommitGuardsTest.everyWrittenShardNeedsItsOwnMajority` |
| | A lost link takes a staged commit back | `CommitGuardsTest.lostLinksVoidAMajorityThatWaitsForALeader` |
| | The sequencer is asked once | `CommitGuardsTest.commitWhoseResultIsLostIsResolvedAndNotAskedAgain` |
| | The sequencer checks from where the gateway stopped | `CommitGuardsTest.readThatIsReplacedWhileTheWritesAreStagedConflicts` |
| | The answer waits for the feed | `CommitGuardsTest.acknowledgementWaitsUntilTheGatewayHasAppliedTheCommit` |
| | Silence is resolved, not called an abort | `CommitGuardsTest.commitIsCalledAbortedOnlyOnceItIsFenced` |
| | A refused resolve leaves it in doubt | `CommitGuardsTest.commitThatCannotBeResolvedStaysInDoubtAndStaged` |
| | Writes in doubt stay staged | `CommitGuardsTest.commitThatCannotBeResolvedStaysInDoubtAndStaged` |
| `CommitChecks` | The limit on writes | `CommitGuardsTest.commitPastALimitIsRefusedBeforeItIsStaged` |
| | The limit on bytes | `CommitGuardsTest.commitPastALimitIsRefusedBeforeItIsStaged` |
| | The limit on reads | `CommitGuardsTest.commitPastALimitIsRefusedBeforeItIsStaged` |
| | The limit on locks | `CommitGuardsTest.commitPastALimitIsRefusedBeforeItIsStaged` |
| | The limit on an object | `CommitGuardsTest.commitPastALimitIsRefusedBeforeItIsStaged` |
| | A commit has a write | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | Its id is well formed | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | Its snapshot is not negative | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | Its snapshot exists | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | Writes ascend | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | Pages were handed out | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | What is written was read | `CommitGuardsTest.malformedCommitIsRefusedBeforeItIsStaged` |
| | The client is the caller's | `CommitGuardsTest.commitInAnotherClientsNameIsRefusedAndLeavesNothingStaged` |
| `Stager` | **One fsync is no majority** | `CommitGuardsTest.oneFsyncIsNoMajority` |
| | Only a replica's answer counts | `CommitGuardsTest.onlyAReplicasYesCounts` |
| | Only a yes counts | `CommitGuardsTest.onlyAReplicasYesCounts` |
| | **A lost link voids its acknowledgement** | `CommitGuardsTest.lostLinkVoidsThatReplicasAcknowledgement` |
| `Forwarder` | The answer waits for the feed | `CommitGuardsTest.grantWaitsUntilTheGatewayHasAppliedIt` |
| `ReadIndex` | Syncs and opens wait for a quorum read | `ReadGuardsTest.closedSessionIsSentNothing` |
| `Gateway` | A gap closes the sessions | `ReadGuardsTest.gapInTheFeedClosesSessionsAndVoidsWhatTheGatewayRemembers` |
| | A cache of another database is not trusted | `ReadGuardsTest.cacheIsTrustedOnlyWithinThisDatabasesHistory` |
| | A cache of another history is not trusted | `ReadGuardsTest.cacheIsTrustedOnlyWithinThisDatabasesHistory` |
| `Sessions` | Writes reach the holders | `ReadGuardsTest.answersCarryTheWritesAndDeletionsOfTrackedPages` |
| | Deletions reach the holders | `ReadGuardsTest.answersCarryTheWritesAndDeletionsOfTrackedPages` |
| | The newest change replaces the pending one | `ReadGuardsTest.answerCarriesTheNewestOfSeveralChanges` |
| | A silent session ends | `ReadGuardsTest.silentSessionEndsWithItsLease` |
| | A closed session is sent nothing | `ReadGuardsTest.closedSessionIsSentNothing` |
| `Fetches` | A fetch's snapshot exists | `ReadGuardsTest.readAtACommitThatHasNotHappenedIsRefused` |
| | A scan's snapshot exists | `ReadGuardsTest.readAtACommitThatHasNotHappenedIsRefused` |
| | A fetch names possible pages | `ReadGuardsTest.fetchOfAnImpossiblePageOrVersionIsRefused` |
| | Memory answers only as far back as it goes | `ReadGuardsTest.gapInTheFeedClosesSessionsAndVoidsWhatTheGatewayRemembers` |
| | Memory answers only if it knows every slot | `ReadGuardsTest.changesThatTheGatewayHasForgottenAreReadFromTheShard` |
| | Memory answers as of the snapshot | `ReadGuardsTest.checkOfACachedPageLeavesOutWhatFollowsItsSnapshot` |
| | A failed read is an error, not an empty page | `ReadGuardsTest.snapshotThatIsGoneGetsAnErrorAndNoValues` |
| | A failed scan is an error, not an end | `ReadGuardsTest.snapshotThatIsGoneGetsAnErrorAndNoValues` |
| | A scan leaves out deletions | `ReadGuardsTest.scanLeavesOutDeletedObjectsAndGoesOnToTheNextShard` |
| | A forgotten snapshot is not tracked | `ReadGuardsTest.pageIsNotTrackedFromASnapshotThatTheGatewayHasForgotten` |
| | Tracking starts with the changes since | `ReadGuardsTest.fetchNamesWhatChangedAfterItsSnapshotEvenWhileItWasRead` |
| | A query gets only its page's versions | `ReadGuardsTest.eachQueryOfAFetchGetsItsOwnVersions` |
| | A query gets only its slots, once | `ReadGuardsTest.eachQueryOfAFetchGetsItsOwnVersions` |
| | A query gets only newer versions | `ReadGuardsTest.eachQueryOfAFetchGetsItsOwnVersions` |
| `Shards` | A stage is acknowledged after its fsync | `CommitGuardsTest.lostLinkVoidsThatReplicasAcknowledgement` |
| | Only a ready replica acknowledges | `ReplicaGuardsTest.copiesWhatChangedOnceTheDecisionsAreGoneAndServesNothingBefore` |
| | No stage for another database | `ReplicaGuardsTest.doesNothingForAnotherDatabase` |
| | No unstage for another database | `ReplicaGuardsTest.doesNothingForAnotherDatabase` |
| | No stage on a full disk | `ReplicaGuardsTest.takesNoWritesOnAFullDisk` |
| | Stages expire by what the replica has applied | `ReplicaGuardsTest.keepsExpiredWritesWhoseDecisionItHasYetToApply` |
| | A gap reaches the replicas | `ReplicaGuardsTest.secondGapDoesNotShortenACopy` |
| | Objects go one checkpoint after their shard | `ReplicaGuardsTest.shardThatComesBackAfterOneCheckpointKeepsItsObjects` |
| | A shard that returns before a checkpoint is kept | `ReplicaGuardsTest.shardThatLeftAndCameBackKeepsItsObjects` |
| | A shard that returns after one is kept | `ReplicaGuardsTest.shardThatComesBackAfterOneCheckpointKeepsItsObjects` |
| `Replica` | No decision is skipped | `ReplicaGuardsTest.appliesADecisionOnlyOnceAllOfItsWritesAreRepaired` |
| | A repair must be whole | `ReplicaGuardsTest.countsOnlyOnceWhatItMissedIsRepairedAndCheckpointed` |
| | A repair must be the version asked for | `ReplicaGuardsTest.haltsIfAPeerAnswersWithAnotherVersion` |
| | Ready only at the present | `ReplicaGuardsTest.countsOnlyOnceWhatItMissedIsRepairedAndCheckpointed` |
| | Ready only with no write missing | `ReplicaGuardsTest.doesNotCountWhileItLacksAWriteThatOnlyALaterCommitReplaces` |
| | What came from peers is saved first | `ReplicaGuardsTest.copiesWhatChangedOnceTheDecisionsAreGoneAndServesNothingBefore` |
| | Only a checkpoint begun after that counts | `ReplicaGuardsTest.checkpointThatBeganBeforeARepairDoesNotMakeItCount` |
| | A gap voids that checkpoint | `ReplicaGuardsTest.checkpointThatBeganBeforeAGapDoesNotMakeItCount` |
| | A checkpoint is reported once stored | `ReplicaGuardsTest.reportsACheckpointOnlyOnceItIsStored` |
| | A replica behind the floor copies | `ReplicaGuardsTest.copiesWhatChangedOnceTheDecisionsAreGoneAndServesNothingBefore` |
| | A second gap keeps the copy's start | `ReplicaGuardsTest.secondGapDoesNotShortenACopy` |
| | A checkpoint records an unfinished copy | `ReplicaGuardsTest.copyGoesOnAfterACheckpointAndARestart` |
| | Nothing is applied while a range is awaited | `ReplicaGuardsTest.copiedRangeDoesNotCoverACommitMadeMeanwhile` |
| | A gap voids the calls in flight | `ReplicaGuardsTest.rangeAskedForBeforeAGapDoesNotEndTheCopy` |
| | A copy serves nothing that it jumped over | `ReplicaGuardsTest.copiesWhatChangedOnceTheDecisionsAreGoneAndServesNothingBefore` |
| | A lost version bars earlier snapshots | `ReplicaGuardsTest.refusesSnapshotsThatNeedAVersionWhichNoPeerStillHad` |
| | A lost version delays readiness | `ReplicaGuardsTest.doesNotCountWhileItLacksAWriteThatOnlyALaterCommitReplaces` |
| | Its gap survives a restart | `ReplicaGuardsTest.doesNotCountWhileItLacksAWriteThatOnlyALaterCommitReplaces` |
| | That delay survives a restart | `ReplicaGuardsTest.doesNotCountWhileItLacksAWriteThatOnlyALaterCommitReplaces` |
| `Reads` | Only a ready replica serves | `ReplicaGuardsTest.neitherCountsNorServesAfterARestartUntilItHasSeenThePresent` |
| | No read for another database | `ReplicaGuardsTest.doesNothingForAnotherDatabase` |
| | A read waits until its snapshot is applied | `ReplicaGuardsTest.appliesADecisionOnlyOnceAllOfItsWritesAreRepaired` |
| | No read below a lost version | `ReplicaGuardsTest.refusesSnapshotsThatNeedAVersionWhichNoPeerStillHad` |
| | A repair gets no older version | `ReplicaGuardsTest.givesAPeerExactlyTheVersionAskedForOrNoValue` |
| | A repair gets no newer value | `ReplicaGuardsTest.givesAPeerExactlyTheVersionAskedForOrNoValue` |
| `Checkpointer` | The log's unapplied tail is logged again | `RecoveryGuardsTest.checkpointKeepsEntriesThatAreAcknowledgedAndUnapplied` |
| | Undecided writes are logged again | `RecoveryGuardsTest.checkpointKeepsWritesThatAreStagedAndUndecided` |
| | One checkpoint at a time | `RecoveryGuardsTest.oneCheckpointRunsAtATime` |
| | An empty node takes none | `RecoveryGuardsTest.emptyNodeStoresNoCheckpoint` |
| `RecoveredLog` | A missing log folder is damage | `WriteAheadLogTest.aMissingFolderIsDamage` |
| | A missing segment is damage | `WriteAheadLogTest.aMissingSegmentIsDamage` |
| | A segment that ends before the cut is damage | `WriteAheadLogTest.aSegmentThatEndsBeforeTheCutIsDamage` |
| | A lost batch is damage | `WriteAheadLogTest.aBadLastBatchOfAnEarlierSegmentIsDamage` |
| | A bad batch with more after it is damage | `WriteAheadLogTest.anyFlippedByteBeforeTheLastBatchIsDamage` |
| | Replay stops at the checked end | `WriteAheadLogTest.replayLeavesOutWhatIsWrittenAfterRecovery` |
| | The recovered folder is fsynced | `WriteAheadLogTest.recoveryMakesWhatItFindsDurable` |
| | The recovered log is fsynced | `WriteAheadLogTest.recoveryMakesWhatItFindsDurable` |
| `Segment` | A segment's header is checked | `WriteAheadLogTest.anyFlippedByteBeforeTheLastBatchIsDamage` |
| | A batch must have this use's salt | `WriteAheadLogTest.anyFlippedByteBeforeTheLastBatchIsDamage` |
| | A batch must match its checksum | `WriteAheadLogTest.anyFlippedByteBeforeTheLastBatchIsDamage` |
