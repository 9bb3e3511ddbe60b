# Does the spilled join explain the one wrong answer in 414,510?

An independent checker saw [one wrong answer](../wrong-answer-hunt.md#one-in-414510-requests) at 0.2.0, and did not keep which.
The tester of queries suggested the [spilled join below a path join](spilled-join-below-path-join.md).

One data directory ran under each version in turn: 3 × 2 nodes with heaps of 400 MiB on four shared cores, 500,000 accounts and
3 million postings, and no writes. Two gateways of head office ran the benchmark's `region_flows` audit from 1, 8 and 16 sessions.
A second series, from 1 and 8 sessions, ran while one to seven unread sorted exports held memory at the node with most leaders.
The count and the sum of each answer were compared with those of the postings.

| Version | Audits alone: wrong, refused (53000), of 100 | Beside exports: wrong, refused, of 126 |
|---|---|---|
| 0.2.0 | 0, 0 | 27, 0 |
| 0.3.0 | 12, 10 | 59, 0 |
| With the fix | 0, 25 | 0, 12 |

**Proven:** 0.2.0 has the bug, chooses the affected plan for this audit at head office, and answers it wrongly under memory
pressure. With the fix, no answer was wrong.

**Not proven:** that this was the wrong answer that the checker saw. At 0.2.0 it needed eight concurrent audits and six exports;
audits alone were right, also from 16 sessions. Whether that run, which moved regions meanwhile, had such pressure is unknown.
The stale read that was 7 ms ahead of its timestamp remains the other candidate. Both are fixed.
