# What the fixes after 0c2ac4b6 cost payday

Payday on `region`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The two builds alternated, three runs each, without profilers. The newer one is ea7b8f51, which also has
the speed work of 038bbf54, so the differences are not those of the fixes alone: that work had already raised the CPU time per operation from 269-298 to 340-353 µs.

```sh
bin/muro cluster start --dir D --profile region
bin/muro bench payday --dir D --profile region --ids scattered --seed 4471 --seconds 72 \
  --min-warm-up-seconds 40 --max-warm-up-seconds 70 --audit-repeats 2
```

In all six runs every answer was right, no measured operation was missed, no measured audit failed, and the measurement had no unplanned election.
Latencies include the network. Failed attempts include those of the warm-up, and the table has every SQLSTATE that occurred.
Warm-up misses are the sum of the progress lines. Log lines were counted in the ten nodes' logs before the cluster stopped.

| Runs 1, 2, 3 | 0c2ac4b6 | ea7b8f51 |
|---|---|---|
| CPU per operation, µs | 266, 286, 317 | 355, 329, 348 |
| Home read p99, ms | 2.2, 1.5, 2.4 | 0.9, 0.6, 1.2 |
| Home transfer p99, ms | 52.5, 51.8, 55.4 | 50.8, 47.0, 50.3 |
| Cross-region transfer p99, ms | 121.6, 120.8, 121.3 | 119.6, 119.0, 119.7 |
| Home read p99.9, ms | 5.2, 4.2, 7.2 | 5.0, 4.1, 4.0 |
| Home transfer p99.9, ms | 75.6, 62.0, 75.4 | 136.8, 55.1, 66.9 |
| Cross-region transfer p99.9, ms | 147.6, 130.3, 132.7 | 219.6, 131.7, 150.7 |
| Slowest audit, s | 2.3, 3.7, 41.8 | 3.4, 2.3, 2.7 |
| Missed in the measurement | 0, 0, 0 | 0, 0, 0 |
| Missed in the warm-up | 188,483; 434,611; 20,520 | 7,217; 38,626; 3,947 |
| Last miss of the warm-up, s | 35, 25, 16 | 3, 7, 1 |
| Warm-up, s | 50, 45, 50 | 40, 40, 40 |
| Attempts with 57P03 | 1,100; 3,042; 0 | 0, 0, 0 |
| Attempts with 53000 | 2,850; 0; 0 | 0, 0, 0 |
| Attempts with 08006 | 0, 4, 0 | 0, 0, 0 |
| Attempts with 40001 | 0, 0, 0 | 1, 0, 0 |
| Unplanned elections | 0, 0, 0 | 0, 0, 0 |
| Leader changes by transfers and splits | 0, 0, 1 | 1, 1, 0 |
| "cannot reach a majority" in the nodes' logs | 8, 11, 6 | 0, 0, 0 |
| "the warm-up of the code failed" in the nodes' logs | 0, 2, 3 | 1, 0, 0 |
| Busiest node, mean cores | 1.48, 1.60, 1.61 | 1.67, 1.49, 1.62 |
| Load, s | 93, 68, 73 | 67, 66, 79 |
| Wait for the host's CPUs, s | 44, 1, 1 | 2, 1, 40 |

The median CPU time per operation is 22% above that of 0c2ac4b6 (348 against 286 µs), and the ranges do not overlap.
The first run of ea7b8f51 had the highest p99.9 of both kinds of transfer, although it waited only 2 s for the host's CPUs; its cause was not examined.
The audit of 41.8 s in the third run of 0c2ac4b6 was `region_flows`, whose median in that run was 0.9 s; its cause was not examined.
The first run of 0c2ac4b6 and the third of ea7b8f51 waited longest for the host's CPUs, which may have raised their figures.

## Earlier builds

f9fef3f6 ran the same comparison on another machine, and took 328, 313 and 325 µs per operation, against 315, 272 and 285. Its warm-ups missed 673, 0 and 1,183 operations.
Its p99 was 0.5-0.6 ms for home reads, 47.0-48.3 ms for home transfers and 119 ms for cross-region transfers. It had no wrong answer, measured miss or 57P03.
No run has compared it with ea7b8f51 directly, so the later build's higher figures may or may not come from the fixes in between.

9b90255a ran the same comparison on another machine, with the samplers of [the profile](where-the-time-goes.md#method). Its three runs took 337, 338 and 344 µs per operation, against 293, 278 and 275 for 0c2ac4b6.
Its p99 was 0.6-0.7 ms for home reads, 47.7-49.8 ms for home transfers and 119 ms for cross-region transfers. The slowest audit took 1.9-5.4 s, and the load 69-73 s. Its warm-ups missed 6,964, 623 and 8,792 operations.
It had no wrong answer, measured miss, unplanned election, 57P03 or "cannot reach a majority".

Six runs of df7fc388, with temporary log lines, found the causes of that text: [a node's start](bugs/startup-logs-missing-majority.md), and [a load on a slow link](bugs/load-delays-small-requests.md).
They too had no wrong answer, no measured miss and no 57P03 at a teller or audit.

| Seed | Missed in the warm-up | Log lines | Load, s | Home read p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 4471 | 862; 4,063; 1,242 | 2, 20, 0 | 80, 92, 71 | 0.6, 6.9, 0.5 | 9, 612, 4 |
| 62002 | 3,189; 27,265; 430 | 1, 2, 4 | 89, 69, 68 | 20.3, 0.6, 0.6 | 595, 8, 2 |

In at least six of the twelve runs with 9b90255a and df7fc388, one or two nodes logged "the warm-up of the code failed". In the three whose exception was read, a port of the scratch cluster was taken, since ten nodes choose theirs at once. A node then tries again, up to twice.

Each file in [bugs/](bugs) has its own fix's cost.
