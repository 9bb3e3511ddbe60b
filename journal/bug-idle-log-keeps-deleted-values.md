# An idle Raft log keeps deleted values

- **Symptom:** An idle node's Raft log files keep deleted or dropped values without a time limit.
- **Cause:** `SharedLog` closes a segment only when it is full, and the spare segments of `SegmentStore` keep their bytes.
- **Status:** Open.
- **Test:** `LogRetentionTest`.
