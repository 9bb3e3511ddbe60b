# What the fixes after 0c2ac4b6 cost payday

Payday on `region`, on a machine of 32 cores that ran nothing else. The two builds alternated, three runs each, with the samplers of [the profile](where-the-time-goes.md#method). The newer one is 9b90255a, which also has
the speed work of 038bbf54, so the differences are not those of the fixes alone: that work had already raised the CPU time per operation from 269-298 to 340-353 µs.

```sh
bin/muro cluster start --dir D --profile region
bin/muro bench payday --dir D --profile region --ids scattered --seed 4471 --seconds 72 \
  --min-warm-up-seconds 40 --max-warm-up-seconds 70 --audit-repeats 2
```

In all six runs every answer was right, no measured operation was missed, and the measurement had no unplanned election. Failed attempts include those of the warm-up.

| Runs 1, 2, 3 | 0c2ac4b6 | 9b90255a |
|---|---|---|
| CPU per operation, µs | 293, 278, 275 | 337, 338, 344 |
| Home read p99, ms | 2.1, 1.3, 2.1 | 0.7, 0.6, 0.7 |
| Home transfer p99, ms | 54.2, 51.4, 53.6 | 49.8, 47.9, 47.7 |
| Cross-region transfer p99, ms | 122, 120, 122 | 119, 119, 119 |
| Slowest audit, s | 5.6, 3.8, 4.1 | 5.4, 1.9, 4.9 |
| Missed in the warm-up | 197,018; 18,184; 105,649 | 6,964; 623; 8,792 |
| Attempts with 57P03 | 730, 0, 0 | 0, 0, 0 |
| Attempts with 53000 | 0; 3,082; 0 | 0, 0, 0 |
| "cannot reach a majority" in the nodes' logs | 8, 2, 4 | 0, 0, 0 |
| Load, s | 85, 77, 76 | 71, 73, 69 |
| Wait for the host's CPUs, s | 2, 1, 2 | 1, 3, 2 |

Six runs of df7fc388, with temporary log lines, found the causes of that text: [a node's start](bugs/startup-logs-missing-majority.md), and [a load on a slow link](bugs/load-delays-small-requests.md).
They too had no wrong answer, no measured miss and no 57P03 at a teller or audit.

| Seed | Missed in the warm-up | Log lines | Load, s | Home read p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 4471 | 862; 4,063; 1,242 | 2, 20, 0 | 80, 92, 71 | 0.6, 6.9, 0.5 | 9, 612, 4 |
| 62002 | 3,189; 27,265; 430 | 1, 2, 4 | 89, 69, 68 | 20.3, 0.6, 0.6 | 595, 8, 2 |

In at least six of these twelve runs, one or two nodes logged "the warm-up of the code failed". In the three whose exception was read, a port of the scratch cluster was taken, since ten nodes choose theirs at once. A node then tries again, up to twice.

Each file in [bugs/](bugs) has its own fix's cost.
