# Planted protocol bugs

## Problem

The fault tests passed, which shows little unless they fail on wrong code. [The first nine
mutations](transaction-simulation.md) were chosen by the author of the code. These 34 were chosen in an independent review.

## Method

One rule was removed at a time, in a class file ahead of the real one on the class path. *Random* is the default seeds of
`BankSimulationTest`, after `RaftSimulationTest` or `RandomFaultTest` for the lower modules. *Scripted* is the scenario tests
on the same simulator. Each run stopped at its first failure. Tests in bold were written because of this review.

| Module | Bug | Random | Scripted |
|---|---|---|---|
| raft | One voter is a quorum | Caught | `entryOfEarlierTermIsNotCommittedByCountingItsReplicas` |
| raft | The leader commits before any follower has the entry | Caught | The same |
| raft | The leader lease never expires | Caught | `jointConfigurationNeedsBothMajorities` |
| raft | A voter with an old disk ignores its recovery floor | Missed | `voterWithBadDiskElectsNoLeaderThatLacksAcknowledgedWrites` |
| raft | An entry of an earlier term is committed by counting | Missed | `entryOfEarlierTermIsNotCommittedByCountingItsReplicas` |
| raft | A joint configuration ignores its outgoing voters | Missed | `jointConfigurationNeedsBothMajorities` |
| raft | A follower votes during its leader's lease | Missed | **`followerOfALeaseHolderVotesForNoOtherCandidate`** |
| raft | A follower acknowledges before its sync | Missed | **`entryIsNotCommittedBeforeAFollowerHasSyncedIt`** |
| raft | A voter votes twice in a term | Missed | **`voterSupportsOnlyOneOfTwoConcurrentCandidates`** |
| replica | Unflushed state counts as durable | Caught | `splitSurvivesCrashAtEachStep` |
| replica | A split's new group opens before the flush | Caught | The same |
| replica | A split does not drain | Caught | `splitMovesSpansToNewGroupWithoutCopying` |
| replica | A split does not seed the new group's records | Caught | `statisticsCrossGroups` |
| replica | A snapshot may overlap another local replica | Caught | `removedReplicaThatMissedSplitMakesRoomForChild` |
| replica | A snapshot leaves the old rows in its spans | Caught | Missed |
| txn | A refused commit is still appended | Caught | Missed |
| txn | A new leader does not lock the inherited prepares | Caught | Missed |
| txn | A prepare does not lock its reads | Caught | Missed |
| txn | Recovery commits when one participant has prepared | Caught | Missed |
| txn | A snapshot read does not wait for appended writes | Caught | Missed |
| txn | A split does not wait for prepares | Caught | **`splitWaitsForPreparesInItsSpans`** |
| txn | Reads below the collection threshold are served | Missed | `openSnapshotKeepsItsVersionsUntilItIsClosed` |
| txn | A stale copy reports an age of 0 | Missed | `cutOffSiteRefusesWritesAndFreshReadsButServesStaleReads` |
| txn | A scan is not validated after its locks were lost | Missed | **`insertIntoAScannedSpanFailsTheCommitAfterALeaderChange`** |
| txn | A read of a lost write is valid under the next leader | Missed | **`transactionThatReadALostWriteDoesNotCommitUnderTheNextLeader`** |
| txn | A fence does not wait for older prepares | Missed | **`fenceWaitsForPreparesOfOlderVersions`** |
| txn | A leader reads moved spans while its split is in the log | Missed | **`readOfTheMovedSpansWaitsWhileTheSplitIsInTheLog`** |
| txn | A write ignores the bound of an expired read lease | Missed | **`writeAfterAnExpiredReadLeaseIsAboveEveryTimestampThatItsHolderServed`** |
| txn | An outcome expires while a participant is unresolved | Not run | **`outcomeOutlivesTheRetentionTimeWhileAParticipantIsUnresolved`** |
| txn | A new leader writes below the inherited ceiling | Not run | `successorCommitsAboveEveryTimestampThatWasRead` |
| txn | Locked reads always count as one snapshot | Not run | **`lockHolderInTheParentGroupDoesNotCoverKeysThatWereSplitOff`** |
| txn | A lock holder covers keys that were split off | Not run | The same |
| txn | A resolve does not raise the leader's clock | Missed | **`writeAfterARecoveredCommitIsAboveAPrepareTimestampThatNoLiveClockHasSeen`** |
| txn | A poll's answer renews a lease after its revocation | Missed | **`pollAnswerThatARevocationOvertookRenewsNoLease`** |

## The last three

Three bugs were at first missed by every test. Each now has one that fails with the rule removed.

Raising the clock at a resolve looked redundant, since the message carries its sender's clock. That was wrong: a new
leader answers with the timestamp of an inherited prepare before its own clock has reached it.

A poll's answer must arrive after a later revocation. The simulator kept one link in order, and can now delay messages.

The first test for reads of moved spans went blind when a leader with a hung disk began to transfer its leadership after
1 s, before the new group can elect one. The new test checks the rule itself: the read waits.

## Lessons

The random runs caught 15 of the 30 bugs that they were run on. They found every bug in the replica layer, and missed
those that need two faults at once, a slow disk or more than a minute. `FaultInjector` undoes each fault before the next.

Two tests were blind although they looked right. `readOfALostWriteIsNeverConfirmed` got its 40001 because the writer's
gateway committed again, not from the rule. The first version of the split test read in the same nanosecond as the
acknowledgement, and the history requires only what was known strictly earlier.

The Raft simulation checked for two leaders in a term only among leaders that had committed an entry. It now checks the
roles after every event.
