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
