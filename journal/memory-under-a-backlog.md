# Memory under a backlog

## Problem

On 41 sites, [the standby's limit for resident spans fell from 681 to 327 MiB](second-run-with-2-billion-postings.md#the-hard-cases) within 15 s of a failover, and the site then answered half of the peak.
The returned leader's limit stayed down for four minutes, two of them without traffic.

The limit was what the resident set left of a fixed total, every 5 s. A backlog makes ZGC exceed its soft limit by up to 490 MiB. So the backlog evicted the rows that would have ended it.
The soft limit then descends for a minute, and ZGC returns a page only after 120 s without use.

## Options

| Option | Verdict |
|---|---|
| Always count the heap at its maximum | Not built. The limit is then constant, but about 450 MiB with [packed hints](packed-hints.md) (computed), and a region needs 566. |
| A smaller heap | Not built. Collections already [fall behind in an overload](session-overload.md). |
| Force a collection and return pages sooner | Not built. It shortens the recovery, but not the collapse. |
| **The heap above its lowest soft limit, and any other growth for two minutes, come from the page cache** | Chosen, up to a quarter of the heap's size: 3,620 of 4,096 MiB in all. |

A virtual machine of 3,983 MiB turned out to have only 500 MiB left beside an empty node. So the spans also yield at once when the machine has under 320 MiB available. A container's limit is not read.

## Reproduction

`outage` on `deep`, paused for 40 s. A Java agent allocated a direct buffer that stood for the other regions' hints: 440 MiB before, and 180 after. These are one run each, on a machine with a load average of 50.
**The first shared the standby's cores with another cluster and a build**, so the misses don't isolate the gain. The limits do not depend on that. Every answer was right.

| | Before: f4d2e88d | After: 25f92096 |
|---|---|---|
| The standby's limits, MiB | 327 from the start to the end | 690 to 790 in the warm-up, then 900 to 940 throughout the outage |
| Its largest resident set | 3,437 | 3,586 |
| It answered, per second | 7,500 to 15,000 for the whole outage | 30,000 while it drained the backlog, and had home latency after 25 s |
| Missed | 30% | 1.2%, all in the first 15 s |

The first run showed a second defect. The heap starts whole, so every start began with four minutes at the minimum, without any backlog.
In the second, the hot site already had a read p99 of 0.3 s before the fault, and the standby's node loop stalled for 1 s after its election. The target of 0.01% needs a quiet machine to be judged.

## On an idle machine

Two runs of `bin/compare-builds run . D outage --seconds 120` on `deep`, with 35772c5dd and seed 31878. They had no stand-in for the full bank's hints, and no older build ran beside them. Every answer was right.

| | First | Second | Target |
|---|---|---|---|
| Missed | 1 operation, 0.0001% | The same | 0.01% |
| The other sites were served again after | 1.65 s | **2.69 s** | 2 s |
| The displaced clients' reads had home latency after | 3 s | 4 s | 5 s |
| The slowest operation at the return | 0.44 s | 0.45 s | 1 s |

## One cache in place of two

Not built. The table of recent results has 13% of the heap's size, 213 MiB, and already gives seven eighths of that to the spans when they are short: in the run above, each node's limit rose by 120 to 250 MiB one minute into the run, which is that rule's period.
One cache could therefore free at most the remaining 27 MiB, against 256 from the hints and about 350 from the rule above. It would still delete code, but changes the mirrors' protocol.
