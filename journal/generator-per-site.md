# A machine, an emulator and a generator per site

## Problem

The main job had never run. One machine cannot hold 82 nodes, and one generator across the test network was seconds late at
34,000/s. That network's round trip is 2 to 3 ms with a p99 of 7 to 9 ms, which alone exceeds the targets, and each
packet costs tens of microseconds in a tunnel.

## Links

| Option | Result |
|---|---|
| One emulator per link, at one end | Rejected without a run: the real latency and its jitter would be added to every baseline. |
| Two halves that exchange due times | Chosen. Delay error at p99 0.16 to 0.9 ms on six of seven machines, and 2.4 ms on the seventh. |
| All of a link's connections in one stream | Not needed. With batches of a quarter of the delay, the tunnel took 0.18 cores at a site with 10,200 operations/s. It would also need flow control per connection. |

## Checking freshness across machines

Wall clocks differed by about 80 ms, longer than most operations. Widening every interval by that would have made the check blind.
Each generator instead measures its offset to one node, and a row is judged on its home site's clock. The 95% of reads that are
at home stay exact against home transfers.

## The generator

Hot site, 10,200 operations/s, four cores shared with the emulator. Each row adds to the one above; single runs.

| Design | Timer lag, p99 | Cores |
|---|---|---|
| A thread per connection and a sleeping dispatcher | 2.4 ms | 1.6, or 160 µs per operation |
| Virtual threads on one polling loop | 56 ms; 8 to 11 ms even at quiet sites | 1, of which 0.55 is work |
| A pretouched heap, and smaller history chunks | 1.0 ms; 0.1 to 1.0 ms at quiet sites | 1 |
| One loop per 7,000 operations/s | 0.16 ms | 2 |

A wake-up across cores costs 35 to 50 µs on these virtual machines, so threads were the first cost. The second row surprised me:
I suspected the loop, but the cause was the collector's growing heap, whose first touch of each page is slow under a hypervisor.

A client of our own without pgjdbc would be cheaper still, but the benchmark should remain an ordinary client.

## Mistakes

- The loop and its virtual threads shared monitors. When one was passed to a virtual thread, its carrier waited behind it for good.
  Breaking connections at random found it. Shared state is now atomic or behind a spin lock, and only the loop touches the selector.
- A backlog sent only requests that were about to expire, so the benchmark reported no goodput while the database answered thousands a
  second. A request that has waited half its timeout for a connection now counts as missed without being sent.
- The `returning` form expected a row count that pgjdbc does not report. Running it against PostgreSQL first showed that.
