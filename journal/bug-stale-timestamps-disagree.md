# Two stale reads' timestamps disagreed about an unacknowledged commit (open)

- **Found by:** one run of `FaultRoundTest`'s full round, while the hypervisor took 25 to 30% of the CPU time.
- **Symptom:** `hq` was cut off at 5.3 s. A commit that it had begun at 4.8 s got 40003 and was applied. One stale read as of 5.336 s
  contained it, and another as of 5.401 s did not. The report showed no other wrong answer. The history was not kept.
- **Cause:** not established. `SnapshotOpener.openStale` can report another time than the snapshot's timestamp in two ways: an earlier one
  while timestamps are ahead of the clocks, and a later one if a copy is proven young. Both only bound the acknowledged commits.
  A wrong closed timestamp would look the same, and is not excluded.
- **Test:** none reproduces it. `FaultRoundTest` fails if it recurs.
