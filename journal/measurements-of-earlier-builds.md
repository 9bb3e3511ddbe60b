# Runs of the allocator and power losses on earlier builds

These figures are of releases up to 0.6.0. [The manual](../docs/reference/allocator-results.md) has the commands.

## Other schemas

A number is the seed of a random schema. The target is 95% local reads of each kind within 180 s, without hints. These are single runs,
two or three at a time on an eight-core virtual machine, of [successive builds](inferred-references.md#measured). The earliest waited 40 s longer.

| Schema | Local after |
|---|---|
| Declared chain | 30 s |
| No foreign keys; keys added after the load | 51 s each |
| UUIDs without a branch table; a lookup table | 114 s each, on the earliest build |
| 18 of the seeds | 51 to 129 s |
| Seeds 12 and 16, after a correction, on a shared machine | 52 and 62 s |
| `two-accounts`: postings with a payer and a payee | The payee's index is global, so statements stay remote: missed |
| 2,000 tenants with UUID keys, each used from one site, at 750 operations/s of pgbench with three other tables | 120 s, and then 98%. A table of 200 tenants stayed at 91%. |
| 2,000 such tenants in one table, at 500 operations/s on four cores | 40 s, and then over 99% of the reads took under 20 ms, with no further move in 180 s |

## On a running cluster

Single runs on an eight-core virtual machine, of five nodes in five sites and the `demo` profile unless stated. Every answer was right.
They too are of successive builds.

| Run | Result | Target |
|---|---|---|
| `shift --seconds 150` | Home latency after 30 s, for transfers 37 s. Objective 0.77 of `static`. | 0.75: missed |
| `reference --seconds 150 --update-rate 1000` | Objective 0.94 | At most 1.05 |
| `month-end --seconds 50` | Objective 1.00. No copy for head office paid. | At most 1.05 |
| `muro tpcc --seconds 30 --warm-up-seconds 50` | Objective 1.21: 5% more time and 36% more cost, for an unknown reason | At most 1.05: missed |
| `reference --seconds 80 --update-rate 2000 --no-audits`, ten sites | 10 copies, then 3, then 10. Remote commit steps: 171,585, against 580,104 for `replicate-hot`. | A third |
| `shift --seconds 90 --hot-site r02 --shift-site r04`, with audits, 340 operations/s and regions of 375 MB with documents of 2,800 bytes, on four cores | Documents separated during the load; history sliced 100 s after the first request, in 25 s. Home latency after 34 s, for transfers 35 s, with 9.7% of the region's bytes: two copies of its narrow fragments. The documents stayed. | 60 s: met. 2%: missed |
| `spikes --seconds 110 --hot-site r03` on that cluster | Nothing was copied. | No history moves: met |
| `wide` on ten nodes at the full rate, with audits and 300 s of warm-up | The machine was saturated and the rewrites were still running. No home latency. | Missed |

With five sites, three copies make at least half as many remote commit steps as five.

## Large copies

`muro.place_rows` copies a table to the hot site during `payday --layout static --rate 1000 --no-audits` on 4 × 2 nodes of that machine.
After 35 s the receiver is killed and restarted, which takes about 10 s. The target is 60% of the link, with a p99 that is at most 2 ms higher.

| Copy | Time | Share of the link | Sent | Home read p99 in sampled 5 s windows, apart from the crash |
|---|---|---|---|---|
| 1.01 GB, 100 Mbit/s, 80 ms | 108 s | 75% | 1.02 GB | 1 to 10 ms; 10 to 17 ms before it, on cold nodes |
| 5.04 GB, 1,000 Mbit/s, 24 ms | 90 s | 45%: missed | 5.07 GB | 3 to 7 ms; 1.5 to 2.7 ms before it: missed |

## After a load

On the profile `region`, loaded through its sites, every region has its final nodes within seconds of the first split. In two runs of successive builds on an idle 32-core machine, all sites had home
latency after 25 and 15 s of traffic. Nothing was copied during the payday that followed.

[The journal](measurements-before-0.6.0.md#loads-and-cluster-size) has loads on separate machines.

## Power loss on separate machines

Six `muro node` processes ran on six 2-core virtual machines, in three sites with round trips of 20, 40 and 60 ms. A
seventh machine ran the clients with `--cluster FILE`. A power loss killed the process without closing its connections,
and discarded every write to the data directory, of RocksDB and of the log, that had not been synced. It tore no 4 KiB
block; torn writes are tested in the simulator only.

| Load | Power losses: a node, a site, all nodes | Acknowledged | Result |
|---|---|---|---|
| `muro check`, 200 s | 1, 2, 3 | 42,326 calls | Passed |
| `muro bench payday`, 600,000 history rows, 2,500 operations/s, 170 s | 1, 2, 4 | 46,995 transfers | Every answer right |
| `muro check`, 190 s, beside the benchmark | 1, 2, 4 | 28,911 calls | Passed |
| Both: 110 s, and 400,000 history rows at 1,500 operations/s for 90 s | 1, 1, 2 | 24,319 calls, 17,433 transfers | Passed; every answer right |
| `muro check` with rewrites, merges and large inserts, 170 s | 1, 1, 4 | 40,621 calls | Passed |
| `muro bench payday`, 400,000 history rows, 2,500 operations/s, 130 s | 1, 1, 1, and 1 of all nodes after the load | 41,306 transfers | Every answer right |
| `muro check`, also with staged inserts, 160 s | 1, 1, 4 | 42,664 calls | Passed |

Only the last three rows cover the write-behind store. In five of the runs, one loss of all nodes came 3 to 6 s after the
restart that followed another, during recovery.
Measured once, every group had a leader again 7 s after all nodes were restarted, of which the JVMs' start took 4 s.

These runs show durability, not speed. After the last loss of all nodes the benchmark missed about half of its
operations in the 20 to 35 s that remained, in the run that was examined mostly at the hot site. 
Processor speeds varied by a factor of two or more.
