# After the loss of most disks, a group silently served its oldest copy

**Found by** reading, and reproduced by the tester of the operator's tools.

**Symptom.** While one node was down, one bit was flipped on each of the other two. Both quarantined their data, and the cluster then
answered 100 of 200 rows without an error.

**Cause.** Recovery from all voters assumes that fewer than half of the disks are bad. The two empty nodes copied the third one's replica,
and then counted like any restarted voter, although they knew that they had started empty.

**Fix.** A node that starts with an empty store records that until it has caught up, and says so in its recovery replies. If most voters
do, the group waits for `muro recover --force --accept-data-loss`. The record is per node, since a voter that skipped a split also lacks a
replica and has lost nothing.

Damage in the last log segment had the same effect without any quarantine, because it passed for a torn write. A marker now follows each
sync, and an invalid record before a marker is corruption. So is a store that is older than the start of its log, which used to be discarded for it.

**Not fixed.** The updates are kept in `quarantine/`, but nothing extracts them. Damage in the very last write, and a rolled-back disk, cannot
be told from a disk that was never written.

**Cost.** Two wiped nodes of three need an operator even if the third has everything, which nobody can prove. A single node with damage in
its last segment no longer starts. The log takes 8 more bytes per sync, and has format 3.

**Tests.** `LostDiskTest.groupWaitsForAnOperatorAfterTheLossOfMostDisks`, `SegmentStoreTest.damageBeforeTheLastSyncIsNotTakenForATornWrite`,
`LostDataCommandTest`.
