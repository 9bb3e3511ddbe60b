# Where the time goes in payday

**This is one virtual machine of 32 cores, not the bank's 41 sites.** No more machines were available. `region` is the largest profile that it carries: five sites of two nodes with two cores each, and
11 million rows. It has the full 30,000 reads and 4,000 updates a second, of which 60% arrive at one site, beside the audits. Links are emulated, and all nodes share one disk.

The figures are from the second of [three runs of 9b90255a](cost-of-fixes.md), on AMD EPYC cores with at most 0.1% steal. Every answer was right, and no measured operation was missed.
**Operations that cross sites are within 5% of their limit at the median. The load, home reads, audits and CPU time are 8 to 58 times theirs.**

## Time and limit

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| Load | 73 s | 4.5 s | 16 | Two further copies of 1.9 GB of `COPY` text cross links of 6,800 Mbit/s in all. The disk would write three in 3.4 s. |
| Home read, median; p99 | 0.13; 0.60 ms | 0.012 ms | 11; 52 | Two loopback messages of 5.8 µs |
| Remote read | 47.5; 75.1 ms | 0.6; 2.5 ms less | 1.01; 1.03 | Each operation's [network baseline](../docs/reference/benchmark.md#reading-the-report) |
| Home transfer | 43.1; 47.9 ms | 1.9; 6.4 ms less | 1.05; 1.15 | The same. A sync, of 0.19 ms, is not counted. |
| Cross-region transfer | 85.7; 119.0 ms | 1.8; 7.2 ms less | 1.02; 1.06 | The same |
| The six audits' medians | 0.40 to 0.95 s; idle 0.14 to 0.42 s | 0.047 s | 8 to 20 | A round trip to the farthest leader. The slowest answer took 1.9 s. |
| CPU per operation, all nodes, audits included | 338 µs | 5.8 µs | 58 | One read and one write of a socket. Replication can be batched, and is not counted. |

The limits count only links, disk and sockets. They leave out the CPU time for parsing, indexing and TLS, for which no least value was measured.

## Phases

Of five sites, the 90th percentile is the last one.

| Phase | Half had finished | 90% | The last | Why the last ones were last |
|---|---|---|---|---|
| Start, by node | 57 s | 57 s | 57 s | No tail. Ports open after 9 s, and the warm-up of the code then runs to its time limit. |
| Load, by site | 72 s | 73 s | 73 s | Probably waiting for others: `hq-1` used 93% of its cores, and the median node 57%. |
| Placement, by a node's last split or move, from the load's end | Before it | 83 s | 83 s | `hq-1` and a node of the hot site changed a group just after the peak began. The others had ended after 22 s. |
| Loading hints, by node, from the load's end | 15 s | 16 s | 16 s | No tail |
| Compaction, by a node's last use of 0.3 cores, from the load's end | 15 s | 48 s | 56 s | It runs at idle priority, and the last two nodes were 98 and 89% busy in the warm-up. |
| `ANALYZE` | | | | Not measured. The benchmark sends none, and nodes do not log their own collections. |
| Warm-up, until 95% of a site's home reads stay below 15 ms | 8 s | 24 s | 24 s | More work: the nodes of `hq`, which is also the audits' gateway, used 91 and 98% of their cores. |
| Traffic, by a site's last answer after the last arrival | 0.16 s | 0.26 s | 0.26 s | No backlog. An interactive transfer needs several round trips of up to 74 ms. |
| Audits, by node | | | | Not measured: the client sees only a query's end. In idle audits, the gateway `hq-1` used 61% of its cores, and the median node 16%. |

## Computing, sending, on disk and waiting

These are percentages of the nodes' 20 cores over each whole phase. The 90% marks of the start, the load and the traffic are their ends. Sending and disk are CPU time in the kernel's network and file code.

| Phase | Computing: user; kernel | Sending | Disk | Idle; of that, waiting for the disk | The largest users, in points | Busiest node |
|---|---|---|---|---|---|---|
| Start, 57 s | 70; 19 with sending and disk | | | 11; 1 | Compilers 29 | Not measured |
| Load, 73 s | 54; 2 | 1 | 1 | 42; 2 | Compilers 14, node loops 12, virtual threads 12, memtables 8, compaction 7 | `hq-1`, 93 |
| Reading the initial state, 16 s | 38; 2 | 1 | 2 | 57; 1 | Compilers 14, compaction 10, queries 6 | `hq-1`, 69 |
| Warm-up, 41 s | 62; 13 | 6 | 3 | 16; 1 | Node loops 24, sessions 20, compilers 13, queries 10 | `hq-2`, 98 |
| Traffic, 72 s | 40; 8 | 5 | 2 | 45; 2 | Node loops 19, sessions 15, queries 10, compilers 5, log 3 | The hot `r03-2`, 78 |
| Idle audits, 3 s | 17; 2 | 1 | 1 | 79; 0 | Queries 12, compilers 4 | `hq-1`, 61 |

| Who waited | For what |
|---|---|
| The 20 loading connections, 1,460 s in all | 957 s for commits. Waits for locks and for admission each sum to under 1 s. The nodes' log syncs took 62 s. |
| Tellers, 21,035 s in all | 19,845 s, or 94%, are wide-area round trips. Waits for locks and for admission each sum to under 1 s. The nodes' log syncs took 102 s. |

## Past the peak

Each is one run of 42 s on a loaded cluster, with 60% at one site. Every answer was right, and there was no 57P03 and no unplanned election.

| Operations/s | Build | Missed | Home read, median; p99 | Home transfer's p99 above its baseline | Slowest audit | Nodes at 95% or more |
|---|---|---|---|---|---|---|
| 51,000 | df7fc388 | 0 | 0.2; 95 ms | 0.6 s | 8.1 s | One, at the hot site |
| 68,000 | df7fc388 | 0 | 0.4; 3,605 ms | 1.9 s | 7.5 s | Both of the hot site |
| 102,000 | 9b90255a | 13.2% | 8; over 10,000 ms | Over 9.9 s | 38 s | Those two, and one at `hq` |

At 102,000 the cluster answered 68,000 to 84,000 a second once the hot site had its share, and refused only 2,063 attempts with 53000.

The hard cases:

- **The hot site saturates first.** At 51,000, one of its nodes used 99% of its cores and the other 79%, while five of the ten used under half.
- **The first audit after a load** [took 19 to 74 s](audits-on-cached-blocks.md#what-remains), since it builds all column blocks beside saturating tellers.
- **The first seconds after a load.** The three runs [missed](bugs/misses-after-load.md) 623 to 8,792 operations of their warm-up.
- **Steal.** With 14% of it, two runs of df7fc388 had a home read p99 of 7 and 20 ms instead of 0.6 ms.

## What stands in the way of twice the limit

| | Obstacle | Measurement |
|---|---|---|
| Load | CPU time per key, and its uneven spread | It used 850 core-seconds, or 42 s of all 20 cores. It sent 7.9 GB between nodes, and wrote 28 GB, which alone take the disk 17 s. |
| CPU per operation | Work in user space | Of 55 busy points, 40 are in user space and 5 are sockets. Even those 5 are about five times the limit. |
| Home read | Not measured for a single request | The client's own time is included in the 0.13 ms. |
| Audits | Several round trips, and the scans' CPU time | They take 3 to 9 times the limit even when idle. Tellers then double or triple that. |

## Method

Run the commands of [the comparison](cost-of-fixes.md) with `--json FILE --latency-log FILE`. Phases come from the times of the benchmark's progress lines and the nodes' logs.

| Figure | Source |
|---|---|
| User, kernel, sending, disk | `perf record -F 19 -g --kernel-callchains -k CLOCK_MONOTONIC -C 0-19`. A stack with `tcp_`, `sock_`, `inet_` or `net_rx` is sending, and one with `ext4`, `blk_`, `jbd2`, `filemap`, `writeback` or `fsync` is disk. |
| CPU time by thread and node; disk waits, steal and the start; bytes written | `/proc/PID/task/*/schedstat` and `comm`; `/proc/stat`; `/proc/PID/io`. Each is read once a second. |
| Waits, bytes sent | The `_sum` and `_total` series of `/metrics`, every 3 s |
| Disk: 1,693 MB/s; a sync | `dd if=/dev/zero of=FILE bs=4M count=512 conv=fsync`; the same with `bs=4k count=1000 oflag=dsync conv=notrunc` |
| A loopback message | One thread of a C program writes and reads 100 bytes over a TCP connection to itself, 100,000 times. |
