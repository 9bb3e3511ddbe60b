# What the fixes after 0c2ac4b6 cost payday

Payday on `region`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The two builds alternated, three runs each, without profilers. The newer one is f9fef3f6, which also has
the speed work of 038bbf54, so the differences are not those of the fixes alone: that work had already raised the CPU time per operation from 269-298 to 340-353 µs.

```sh
bin/muro cluster start --dir D --profile region
bin/muro bench payday --dir D --profile region --ids scattered --seed 4471 --seconds 72 \
  --min-warm-up-seconds 40 --max-warm-up-seconds 70 --audit-repeats 2
```

In all six runs every answer was right, no measured operation was missed, no measured audit failed, and the measurement had no unplanned election.
Latencies include the network. Failed attempts include those of the warm-up, and 57P03 was their only SQLSTATE.

| Runs 1, 2, 3 | 0c2ac4b6 | f9fef3f6 |
|---|---|---|
| CPU per operation, µs | 315, 272, 285 | 328, 313, 325 |
| Home read p99, ms | 6.0, 2.3, 1.5 | 0.6, 0.5, 0.6 |
| Home transfer p99, ms | 66.3, 51.8, 50.8 | 48.3, 47.0, 47.6 |
| Cross-region transfer p99, ms | 128.0, 121.0, 120.1 | 119.0, 118.8, 118.9 |
| Home read p99.9, ms | 20.7, 5.9, 4.6 | 2.6, 2.7, 3.1 |
| Home transfer p99.9, ms | 88.0, 57.7, 80.1 | 129.0, 84.7, 66.9 |
| Cross-region transfer p99.9, ms | 149.4, 129.3, 132.5 | 165.0, 130.8, 130.4 |
| Slowest audit, s | 5.4, 4.1, 4.6 | 3.6, 2.8, 2.3 |
| Missed in the measurement | 0, 0, 0 | 0, 0, 0 |
| Missed in the warm-up | 191,474; 478,389; 257,905 | 673; 0; 1,183 |
| Warm-up, s | 60, 55, 40 | 40, 40, 40 |
| Attempts with 57P03 | 0; 1,982; 877 | 0, 0, 0 |
| Leader changes by transfers and splits | 0, 0, 0 | 1, 1, 1 |
| "cannot reach a majority" in the nodes' logs | 16, 12, 8 | 0, 0, 0 |
| "the warm-up of the code failed" in the nodes' logs | 0, 0, 1 | 0, 2, 0 |
| Load, s | 84, 76, 72 | 75, 70, 72 |
| Wait for the host's CPUs, s | 61, 4, 1 | 6, 1, 1 |

The median CPU time per operation is 14% above that of 0c2ac4b6. The first run of f9fef3f6 had the highest p99.9 of both kinds of transfer; its cause was not examined.
The first run of 0c2ac4b6 waited longest for the host's CPUs, which may have raised its figures.

## Earlier builds

9b90255a ran the same comparison on another machine, with the samplers of [the profile](where-the-time-goes.md#method). Its three runs took 337, 338 and 344 µs per operation, against 293, 278 and 275 for 0c2ac4b6.
Its p99 was 0.6-0.7 ms for home reads, 47.7-49.8 ms for home transfers and 119 ms for cross-region transfers. The slowest audit took 1.9-5.4 s, and the load 69-73 s. Its warm-ups missed 6,964, 623 and 8,792 operations.
It had no wrong answer, measured miss, unplanned election, 57P03 or "cannot reach a majority".

Six runs of df7fc388, with temporary log lines, found the causes of that text: [a node's start](bugs/startup-logs-missing-majority.md), and [a load on a slow link](bugs/load-delays-small-requests.md).
They too had no wrong answer, no measured miss and no 57P03 at a teller or audit.

| Seed | Missed in the warm-up | Log lines | Load, s | Home read p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 4471 | 862; 4,063; 1,242 | 2, 20, 0 | 80, 92, 71 | 0.6, 6.9, 0.5 | 9, 612, 4 |
| 62002 | 3,189; 27,265; 430 | 1, 2, 4 | 89, 69, 68 | 20.3, 0.6, 0.6 | 595, 8, 2 |

In at least six of these twelve earlier runs, one or two nodes logged "the warm-up of the code failed". In the three whose exception was read, a port of the scratch cluster was taken, since ten nodes choose theirs at once. A node then tries again, up to twice.

Each file in [bugs/](bugs) has its own fix's cost.
