# Where the time goes with 2 billion postings

c18afc5e on 41 sites: 12 million customers, 30 million accounts and **2 billion postings, without documents**. A virtual machine per site ran two nodes of two pinned cores and 4 GiB,
with 24 GB of disk, and the generator and emulator on other cores. Their speeds differed by up to 2.4x; the hot site `r02` had the fastest. Each figure is from one run.

```sh
muro bench payday --profile full --ids scattered --seed 5813 --hot-site r02 --history-rows 2000000000 --document-bytes 0 \
  --load-connections 3 --no-probe --seconds 180 --min-warm-up-seconds 150 --audit-repeats 2 --dir D/HOST --site SITE --records run1
```

**Every answer was right, and payday was not served: 3.0% of all operations were missed, and 38% of the hot site's home transfers at its peak.** One node was saturated while the median node was 19% busy.
The client's timeouts for loads and state reads were raised, and a profiler ran for 20 s of the peak. Three shorter runs followed, in which only the trial balances were checked.

## Time and limit

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| Load | 1,284 s | 52 s | 25 | A site receives two copies of 3.2 GB, the stored size, at 1 Gbit/s. |
| Home read at the hot site's peak, median; p99 | 294 ms; over 10 s | 0.06 ms | | A single client's read on that machine, without other load |
| Home transfer there | 5.4 s; over 10 s | 20 ms | | One round trip to the nearest site |
| Home read at the median other site | 0.3; 9.5 ms | 0.06 ms | 5; 160 | |
| Home transfer there, above its round trip | 3.5; 28 ms | | | |
| Home read in `BEGIN` … `COMMIT`, idle | **68 ms**; 2,200/s on 200 clients | 0.17 ms | 400 | Three statements. With autocommit, the same clients got 119,000/s. |
| Four audits, idle; beside the tellers | 2.4 to 4.8 s; 12 to 35 s, and one failed after 41 s | About 0.3 s | 8 to 16; 40 to 115 | Three round trips of 80 ms, and a month's rows at 50 million a second and core |
| Rebuilding a wiped node, 5 GB | 118 s | 40 s | 3 | 1 Gbit/s |

## Phases

| Phase, by site | Half had finished | 90% | The last | Why the last ones were last |
|---|---|---|---|---|
| Customers | 78 s | 84 s | 87 s | All wait for the same few groups of the global indexes: 140,000 rows/s on 164 cores. |
| Accounts | 163 s | 167 s | 170 s | The same |
| Postings | 848 s | 1,187 s | 1,290 s | Waiting for others. A site began at 140,000 rows/s, but `r30` got 8,000 for over three minutes: the rate of back-pressure for a voter whose compaction is behind. |
| First state read, which builds the column blocks | | | About 110 s | Not measured by site |
| Home read p99 of the other sites | 9.5 ms | 45 ms | 89 ms | Mostly the slowest machines, and moves |
| Their cross-region transfers' p99, above the baseline | 168 ms | 235 ms | 411 ms | Probably those that touch the hot site |

## Computing, sending, on disk and waiting

The load was not sampled by itself. These totals cover the load and three runs, 43 minutes on 164 cores.

| | Core-seconds | | |
|---|---|---|---|
| Idle, or idle polling (36,000) | 269,000 | Written to disk | 5,850 GB, for 400 GB of tables |
| Compaction and flushes | 45,000 | Sent: commits; moves | 575 GB; 447 GB |
| Node loops | 32,000 | One copy: postings; their index | 79 GB; 50 GB |
| Moves and the allocator | 12,000 | Column blocks | 162 GB, twice the table |
| Compilers; store writer; log | 7,600; 6,800; 3,500 | Hints | 40 GB, or 0.5 GB a node |
| Other threads, and those that have ended | 44,000 | | |

At the peak of the fourth run, with audits, in percent of a node's two cores. Sending is in the loops' time, and no node in this table waited for the disk for more than 2%.

| Node | Busy | By thread | Waiting for |
|---|---|---|---|
| `r02-2`, which led both groups of the hot region | **98** | Node loop 42, so **84% of its one core**; most of the rest is sessions | CPU |
| `r02-1`, its mirror, which led nothing | 51 | Sessions 30, node loop 15 | `r02-2`: 1,850 reads a second went there, and a commit took 174 ms |
| `hq-1`: the audits' gateway, the allocator, and the hot site's standby | 76 | Allocator and background 27, node loop 18, collector 13 | |
| The two nodes of `r20` | 84, 69 | A move 40 and 32, compaction 22 and 12 | |
| The median node; the 90th percentile | 19; 33 | All node loops together took 15 cores, and all sessions 4 | Requests |

Idle polling took another 58 of the 164 cores, and the hypervisor 9%. In the first run's profile of `r02-2`, RocksDB's reads were 14% of the samples, 10 points of them scans **on the node loop**. So a better layout of the history alone will not suffice.

## The hard cases

| Case | Result |
|---|---|
| Payday without audits, on the settled layout | It held 20,400/s for 35 s with a read p99 of 50 to 180 ms, and then fell behind for good: 0.9% of the hot site's operations missed. |
| Half of the peak | Held: read p99 1.5 ms, transfers 8 ms above their round trip. |
| **The hot site cut off at half of the peak** | The standby answered 7,500 to 10,000 of 11,000/s for the whole outage, with reads at 5 s, and missed 13%, **its own customers included**. The returning site needed 17 s. |
| **A migration storm** | "Free the disk" made **321 moves of 240 GB**, nearly twice the data. One group moved 13 times, and moves went on during payday and until 17 minutes after the load. Disks ended 30 to 70% full. |
| Its causes | Compaction briefly needs many GB: one machine went from 1 to 16 GB free in four minutes, and disks were `EXHAUSTED` 35 times. Two nodes share each disk. The allocator reacts to momentary free space. Late in the load, at least four regions had leaders outside their sites. |
| Regions are cut by size | At 2 GiB, history cuts a region's balances into two to four groups, so many home transfers need two-phase commit. The hot region's two groups still had the same leader, and different followers. |
| A plan | "Flows between regions" was predicted at 1.9 s and took 9.4 s, just after the traffic. Its Bloom filter sent 183 MB to reduce an exchange to 9 MB; unreduced, that would be about 95 MB. |

## The same on one machine

The profile `deep`, seed 7741, on a quiet 32-core machine, shows the same failures. It was loaded once, in 699 s, and took 41 to 44 GB, so two such clusters may not fit one disk.
Before each run all nodes were restarted; 30 s of warm-up followed. Payday ran for 72 s and the outage for 84 s, alternately. Every answer was right.

| | First | Second | Third |
|---|---|---|---|
| Payday: missed | 0 | 0.74% | 0.002% |
| Home read p99 at the hot site's peak | 369 ms | 1,308 ms | 412 ms |
| Home transfer p99 there, above its baseline | 1.3 s | Over 10 s | 5.0 s |
| Four audits' medians | 2.7 to 3.1 s | 1.8 to 3.1 s | 3.1 to 4.3 s |
| CPU per operation over all nodes, with audits and the restart's after-effects | 566 µs | 552 µs | 551 µs |
| Outage: missed | 2.5% | 24% | 24% |
| Other sites were served again after | 33 s | 4.9 s | 38 s |

## What changed in the benchmark

The earlier profiles had 1.6 to 10 postings per account. A shortcut served "last ten postings" for up to 23, so no benchmark had run the bank's query. `deep` keeps the 67 and reduces the number of regions instead.

The figures above came from a sampler of `/proc` on each machine. The report now [prints them itself](../docs/reference/benchmark.md#where-the-time-goes). It reads each thread's `schedstat` at the start of the peak and at its end, which costs the nodes nothing
in between and also works with earlier releases. A metric of the node would reach nodes on other machines too; sites of many machines will need that.

The check used to scan all tables before a run. That built the column blocks, and hid a first audit of a minute. The options were:

| Option | Why not |
|---|---|
| Derive the initial state from the final one | A transfer that a restart has lost between two runs would not show. |
| Scan, then restart the nodes | The benchmark may not own the cluster. |
| Keep the final state in a file, and its identifier in a table | Chosen. The next run deletes the identifier, so an interrupted run leads to a scan. After a load the state is the generator's. |

`overload` needs the site's capacity. A schedule that adapts during the run would break the rule that each site's generator draws the same arrivals, so the scenario `capacity` measures it first.
