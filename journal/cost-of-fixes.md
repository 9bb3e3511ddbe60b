# What the fixes after 0c2ac4b6 cost payday

Payday on `region`, on a machine of 32 cores that ran nothing else. The two builds alternated, three runs each. The newer one is 9a9ee7af, which also has
the speed work of 038bbf54, so the differences are not those of the fixes alone: that work had already raised the CPU time per operation from 269-298 to 340-353 µs.

```sh
bin/muro cluster start --dir D --profile region
bin/muro bench payday --dir D --profile region --ids scattered --seed 4471 --seconds 72 \
  --min-warm-up-seconds 40 --max-warm-up-seconds 70 --audit-repeats 0
```

In all six runs every answer was right, and no operation was missed.

| Runs 1, 2, 3 | 0c2ac4b6 | 9a9ee7af |
|---|---|---|
| CPU per operation, µs | 297, 311, 316 | 337, 339, 351 |
| Home read p99, ms | 1.3, 1.6, 17.8 | 0.7, 0.7, 1.0 |
| Home transfer p99, ms | 51.3, 52.6, 95.9 | 49.0, 48.2, 53.1 |
| Home transfer p99.9, ms | 59, 61, 215 | 112, 56, 151 |
| Cross-region transfer p99, ms | 120, 121, 148 | 119, 119, 121 |
| Attempts with 57P03 | 0, 0, 1,881 | 0, 0, 0 |
| Attempts with 53000 | 10,240, 2,055, 0 | 0, 0, 0 |
| "cannot reach a majority" in the nodes' logs | 17, 0, 5 | 0, 8, 7 |
| Load, s | 75, 75, 76 | 66, 68, 105 |
| Wait for the host's CPUs, s | 2, 2, 23 | 33, 2, 70 |

The log lines without a fault remain unexplained. Each file in [bugs/](bugs) has its own fix's cost.
