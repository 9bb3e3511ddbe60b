# Joint planning and statistics

## Problem

The planner priced every table as spread evenly over its leaders, had no key filters, no join site and no aggregation
below joins, and estimated from 128 rows that every node fetched for itself. A copy at head office could not change a
price, so the allocator could not ask what one would gain.

## Decisions

- **Forced choices are penalties, not filters.** A candidate counts its violations, and the score ranks them first. A
  filter would leave some joins (FULL, NOT IN) without any plan.
- **Aggregation below a join is a logical rewrite** into two ordinary aggregations, in a second layer of the dynamic
  program. Passing partial states through a join would have needed a third aggregation step in the executor.
- **One choice of copies per query**, as an outer loop of at most three searches. A choice per table was not tried.
- **Distinct counts are curves.** The groups per task, and the keys of a filter, are distinct counts of a subset, which
  one number gets wrong for Zipf keys. Five HyperLogLog sketches at sampling rates 1 to 1/256 give the curve.
- **Blocks, not whole tables.** Large tables are read in 64 blocks, so a collection does not grow with the table.
- **Plan nodes are created lazily**, only for the winner. The five-table flow audit at 41 sites × 2 nodes plans in 123 ms
  of CPU at first and 20 ms on the 60th call. The eager version was not timed.

## Measurements

Five sites, 100,000 accounts, 800,000 transactions, on a machine with a load average of 40 to 60 on 22 cores. Bytes and
rows are reliable; times are not.

| Rows | Estimated | Actual |
|---|---|---|
| Last month's transactions | 33,235 | 36,096 |
| High-risk customers | 274 | 300 |
| Their distinct counterparties | 1,169 | 1,299 |
| Groups by region and counterparty, over all tasks | 6,845 | 9,972 |

| Audit (`muro bench audits`) | Wide-area MB | Shipping MB |
|---|---|---|
| segment_totals | 0.02 | 2.33 |
| high_risk_counterparties | 0.10 | 16.64 |
| region_flows | 0.21 | 2.29 |
| dormant_accounts | 0.02 | 4.03 |
| skewed_exposure | 0.58 | 2.01 |

Part of that ratio is the compression of exchanges. The gain of each choice by itself was not measured.

| `muro plans` after | Within 1.2x | Time error | Byte error |
|---|---|---|---|
| Unit costs guessed from the operators' speeds (3 repeats) | not run | 46% | 33% |
| Task 8 ms and 2,400 bytes; row costs raised 1.5 to 2 times; parent rows of seeks counted (1 repeat) | 26 of 50 | 32% | 29% |
| A follower's wait for a closed timestamp priced as two round trips (1 repeat) | 38 of 50 | 25% | 29% |

The targets of 45 of 50 and 25% are missed. Before the last step, the far site chose the nearest copies for nearly every
query, and `muro.copy = leader` was 50 to 200 ms faster. In what remains, one noisy run is compared with the minimum of
several, which by itself exceeds 1.2x often; it needs a run on an idle machine. Bytes are underestimated 2.5 to 3 times
for the selective audit at its two largest sizes; that was not diagnosed.

## Wrong guesses

- Scaling row counts with every 10% change of stored size. A TPC-H table of 11,957 rows was once estimated at 16,845
  after its groups had moved. The threshold is now twofold.
- Pricing a lookup join by its distinct keys alone made it beat a broadcast of a four-row table. It also pays a round
  and a hash probe for its probe rows.
