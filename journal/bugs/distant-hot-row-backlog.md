# A hot row that is locked from a distant site builds a backlog

- **Found by:** [a sweep](../independent-check.md#findings) of `chainedPreparesSurviveFaults`.
- **Symptom:** With the leader 80 ms away, the row commits about 4 times a second, and 30 s of load took over 200 s to end. Every
  answer was right.
- **Cause:** An ordinary lock is held for the trips of the read and of the commit. Chained prepares avoid that: the same load as
  whole transactions, without faults, ended in time. That simulation has no allocator to move the leader back.
- **State:** Open; it needs speed work.
- **Test:** `DistantHotRowTest`, an expected failure.

## Why seeds of `chainedPreparesSurviveFaults` fail

The scenario offers 42 transfers a second on one row, and its random layout changes can leave that row 80 ms from the clients. Even one round trip
under the lock would allow only 12 a second.

| Seeds | A log of every attempt shows |
|---|---|
| 8100032 | Both accounts are distant, and the backlog holds every payee. So both count as contended, and replays do not move the hot row's lock to the end. 866 commits took 891 such replays and 562 other conflicts. |
| 196, 280, 9400232 | The row commits 10 times a second or less for most of the run, and the attempts end with the faults, long before the backlog would. That fits crashes of the gateways that hold it. Seed 280 also refuses 664 transfers during faults. |

| Tried | Result |
|---|---|
| No replay if the contended row is itself distant | 886 commits in the same time on 8100032, with nearly twice the lost locks |
| No wound until a round trip after the holder got its lock | 874 commits; all four seeds still fail |
| Both | 832 commits |
| Only a row with half of its leader's waiters counts as contended | 196, 280 and 8100032 still fail, the first two with 137 and 157 commits instead of 152 and 146 |
| That, and no wound for 300 ms | Worse: 96 and 91 commits, and seeds 36 and 9400232 fail too |

None was kept. The failures follow from a seed's faults and moves, and depend little on the messages. Seeds 1 and 2, which `bin/test` runs, passed on
all of 30 other traces, with at least 813 commits against the floor of 200.
