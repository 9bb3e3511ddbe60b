# An emptied log directory went unnoticed

- **Found by:** the tester of the recovery fixes.
- **Symptom:** All `raft-*` files in `log/` were lost on two nodes while the third lagged. The cluster served 100 of 200 rows,
  without an error or a quarantine. Release 0.3.0 does the same.
- **Cause:** The file that names the newest segment lies in `log/` too, and a node accepted an empty log beside a store with
  replicas. Nothing named the oldest segment, so its loss showed only if a group had entries on both sides of it.
- **Fix:** A node creates its log before its first replica, so a store with replicas and no segment is corrupt. The check precedes
  the creation of a new log, which would hide the loss from the next start. `raft-first-N` names the oldest segment, and is renamed
  before a deletion.
- **Cost:** One rename per deletion of segments.
- **Tests:** `LostDiskTest.emptiedLogBesideStoredReplicasIsReported`, `SegmentStoreTest.lossOfTheOldestSegmentIsReported`.
