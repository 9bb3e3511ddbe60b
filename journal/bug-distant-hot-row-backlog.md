# A hot row that is locked from a distant site builds a backlog

- **Found by:** [a sweep](independent-check.md#findings) of `chainedPreparesSurviveFaults`.
- **Symptom:** With the leader 80 ms away, the row commits about 4 times a second, and 30 s of load took over 200 s to end. Every
  answer was right.
- **Cause:** An ordinary lock is held for the trips of the read and of the commit. Chained prepares avoid that: the same load as
  whole transactions, without faults, ended in time. That simulation has no allocator to move the leader back.
- **State:** Open; it needs speed work. Which seeds fail changes with every change of a message.
- **Test:** `DistantHotRowTest`, an expected failure.
