# An idle Raft log keeps deleted values

- **Symptom:** An idle node's Raft log files keep deleted or dropped values without a time limit.
- **Cause:** `SharedLog` closes a segment only when it is full, and the spare segments of `SegmentStore` keep their bytes.
- **Fix:** `SegmentAges` seals a segment that stays current for five minutes, which also deletes the recycled spares. Age now also triggers the store's flush, and
  ends the retention for an absent follower. A spare is cut to the segment size, since a reuse need not overwrite more. Zeroing every spare was rejected: it doubles a busy log's writes.
- **Status:** Fixed.
- **Test:** `LogRetentionTest`.
