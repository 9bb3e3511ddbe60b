# Where the time goes in payday

**This is one virtual machine of 32 cores, not the bank's 41 sites.** No more machines were available. `region` is the largest profile that it carries: five sites of two nodes with two cores each,
11 million rows, and the full 30,000 reads and 4,000 updates a second, of which 60% arrive at one site, beside the audits. Links are emulated, and all nodes share one disk.

The figures are from one run of df7fc388 with seed 4471, on AMD EPYC cores without steal. Every answer was right, and no measured operation was missed.

## Time and limit

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| Load | 80 s | 4.5 s | 18 | Two further copies of 1.9 GB of `COPY` text cross links of 6,800 Mbit/s in all. CPU time and compression are not counted. |
| Home read, median; p99 | 0.1; 0.6 ms | 0.011 ms | 9 | Two loopback messages of 5.7 µs |
| Remote read | 47.4; 74.9 ms | 0.5; 2.0 ms less | 1.01 | Each operation's [network baseline](../docs/reference/benchmark.md#reading-the-report) |
| Home transfer | 43.0; 46.1 ms | 1.7; 4.7 ms less | 1.04 | The same. A sync, of 0.2 ms, is not counted. |
| Cross-region transfer | 83.8; 118.7 ms | 1.6; 5.2 ms less | 1.02 | The same |
| The six audits' medians | 0.36 to 0.91 s | 0.047 s | 8 to 19 | A round trip to the farthest leader |
| CPU per operation, all nodes | 317 µs | 5.7 µs | 56 | One read and one write of a socket. Replication can be batched, and is not counted. |

## Phases

| Phase | Half had finished | 90% | The last | Why it was last |
|---|---|---|---|---|
| Start, ten nodes | 68 s | 69 s | 69 s | No tail. Ports open after 10 s, and the warm-up of the code follows. |
| Load, five sites | 76 s | 80 s | 80 s | Waiting for others: `hq-1` follows every region, and used 94% of its cores. |
| Warm-up until home reads are local, five sites | 12 s | 15 s | 15 s | Not measured |
