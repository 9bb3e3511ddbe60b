# A hot row that is locked from a distant site builds a backlog

- **Found by:** [a sweep](../independent-check.md#findings) of `chainedPreparesSurviveFaults`.
- **Symptom:** With the leader 80 ms away, the row commits about 4 times a second, and 30 s of load took over 200 s to end. Every
  answer was right.
- **Cause:** An ordinary lock is held for the trips of the read and of the commit. Chained prepares avoid that: the same load as
  whole transactions, without faults, ended in time. That simulation has no allocator to move the leader back.
  Half of that time served nothing. The lock waited for the group's own replication and for its vote's trip to the gateway and back. And a waiter left the queue for a round trip
  after each hold time, so a younger one got the lock and was wounded when the older returned.
- **Fix:** The gateway sends the other groups' votes to the contended group, which appends the outcome behind its prepare. It first queries those groups, since a fresh read may
  ignore a prepare whose vote only the gateway knows. A waiter from another site keeps its position between its attempts.
- **Cost:** Two more messages per other participant, and one for the contended one, from protocol 9 on. A lock can idle for up to a round trip until its waiter asks again.
- **Limit:** The lock is still held for one round trip and the other groups' votes, so faster arrivals queue, as they would for a client of PostgreSQL at that distance. The waiters are not
  refused: the connections bound their number, and a lock wait has no limit but the client's timeouts.
- **Test:** `DistantHotRowTest`.

| 125 transfers in 3 s from 80 ms away | Committed after 21 s |
|---|---|
| Before | Under 90 |
| The votes, applied once the prepare is replicated | 100 |
| Applied at once, and waiters keep their positions | All, after 19 s. Each holds the lock for 101 or 161 ms, by its payee's site. |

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

The fix above hardly concerns its chained locks: after it, one of 12 new seeds missed the floor (7100004, with 182 commits).

None of the attempts in the table was kept. The failures follow from a seed's faults and moves, and depend little on the messages. Seeds 1 and 2, which `bin/test` runs, passed on
all of 30 other traces, with at least 813 commits against the floor of 200.
