# Power losses with column segments

Does the database lose an acknowledged row or give a wrong answer after real power losses, now that history is stored in column segment files?

**Not in this run.** After 12 power losses, 7 of them of all nodes, no check found a lost row or a wrong answer.

## Setup

The build was e62af0f23. Three sites had one node each, on virtual machines with two cores, and a fourth machine ran the clients. Links were not emulated.
A power loss killed a machine's processes without closing their connections, and discarded the unsynced writes of its data directory. The node was restarted at once.

```sh
muro bench payday --cluster cluster.json --profile small --ids scattered --seed 91 \
  --customers 40000 --accounts 100000 --history-rows 8000000 --history-months 6 \
  --document-bytes 50 --load-order range --load-connections 4 --rate 900 --seconds 110 \
  --min-warm-up-seconds 10 --max-warm-up-seconds 10 --audit-repeats 1
muro check --cluster cluster.json --seconds 130 --seed 92 --workers 3 --tellers 2 --postings 100000
```

`payday` wrote no segment file. So beside `muro check`, a script updated or deleted all sealed postings of one account after another, which makes the nodes rewrite segments.

Before each loss, another script polled the file descriptors of the nodes in question for up to 16 s. If a node had a non-empty `*.segment` file open for writing, it got SIGSTOP, so that the loss interrupted that write.

## Power losses

| | Phase | Nodes | Segment files per node | Nodes that were writing one | Of those files, truncated or absent afterwards |
|---|---|---|---|---|---|
| 1 | Load | `r01` | 20 | 1 | 0 |
| 2 | Load | All | 21 to 36 | 3 | 2 |
| 3 | Sealing after a restart, loader blocked | All | 23 to 53 | 3 | 3 |
| 4 | The same | `hq` | 58 | 1 | 1 |
| 5 | Sealing after the load | `r02` | 69 | 1 | 1 |
| 6 | `payday` | `r01` | 90 | 0 | |
| 7, 8 | `payday` | All | 90 to 102 | 0 | |
| 9 | `muro check` and changes of sealed rows | `r02` | 97 | 1 | 1 |
| 10 | The same | All | 90 to 111 | 1; only `hq` was polled | 1 |
| 11 | The same | All | 90 to 107 | 0; only `r01` was polled | |
| 12 | After the last client | All | 91 to 108 | 3 | 3 |

That makes 26 restarts of a node, 14 of them after an interrupted write of a segment file. No node logged an error, corruption or a quarantine.

## Results

| Check | Acknowledged | Result |
|---|---|---|
| Load | 8,000,000 postings, 6,953,920 of them before loss 2 | Exactly 8,000,000 rows. The 96 audits and trial balances that `payday` reports as answered equal the generator's results. |
| `payday` | 10,974 transfers; 26 refused, none unknown | Exit code 0, with 108,053 values checked. 21% of the operations were missed. |
| `muro check` | 46,183 of 54,723 calls | Passed, exit code 0. |
| Changes of sealed rows | 144 updates and 144 deletions, of 23,040 rows in all | After loss 12, all were applied. Of 36 failed statements, one that timed out was applied whole and the others not at all. The other 99,676 accounts kept their count and sum. The query returned the same through each node. |

## The benchmark's client needed intervention

- After loss 2, all four `COPY` connections waited on half-open sockets for two minutes, while the database answered new connections. The loader has a timeout of 10 minutes and no TCP keepalive.
  I closed its sockets with `ss -K`. It then found that the four transactions had committed, and loaded the rest.
- The loader does not retry its last statement, the insert into `bench_load`, whose connection dated from before the losses. So the first run **ended with exit code 3** and SQLSTATE 08006.
  I inserted that row by hand, and started `payday` again with the options above, which skipped the load.
- At the end of `payday`, one connection had been half-open since loss 7. The run continued once I closed it.

## What the run does not show

- It is one run with 8 million rows and one set of seeds.
- The losses were aimed at the write of a file. None was aimed at the interval between its sync and the batch that records it, or at a file's deletion.
- SIGSTOP preceded some losses by a few seconds. Two of the 14 interrupted files kept their size.
- The disks never tore a 4 KiB block, and any sync persisted all creations and renames. So a missing sync of a directory would not show.
- Documents had 50 bytes, so no segment had a section of compressed documents. No loss was aimed at a snapshot transfer, a dropped slice or a backup.
- Queries through each node may read the same replica. The three copies were not compared with each other.
- With `--cluster`, `muro check` skips its checks of availability and of refusals. I did not determine whether its own tables had segments.
