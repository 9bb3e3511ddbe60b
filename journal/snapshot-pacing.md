# Pacing snapshots

## Problem

Links are FIFOs of 100–1,000 Mbit/s without priorities, and a node does not know their rates. Whatever queue a snapshot
builds is added to every commit on that link. The pacer therefore lowers its rate by a quarter when the chunks' round
trips rise above their minimum. The question was how to raise it.

## Options

Against a model of one FIFO link (`SnapshotPacerTest`, 30 s): the share of the link used, and the p99 of the queue.

| Increase | 100 Mbit/s, 80 ms | 100 Mbit/s, 20 ms | 400 Mbit/s, 50 ms |
|---|---|---|---|
| 6% per half round trip; threshold 3 ms (commit "Add replica groups over multi-group Raft") | 84%, 42 ms | 86%, 18 ms | 89%, 21 ms |
| 4 ms / rtt² per second, 12 times slower near the last congested rate; threshold 2 ms | 78%, 9.1 ms | 79%, 5.2 ms | 77%, 8.5 ms |
| 2 ms / rtt² per second, 10 times slower; threshold 2 ms (chosen) | 72%, 4.7 ms | 79%, 5.6 ms | 75%, 7.0 ms |

The queue grows with the square of the time until feedback arrives, which a fixed factor per interval ignores.

## On real sockets

`MigrationBenchmark` times an echo on the foreground connection of the 100 Mbit/s, 80 ms link during the moves. Without
moves its p99 is 84 ms. The machine was shared. The runs with 2.4 million keys ran side by side.

| Variant | Keys | Moves | Echo p99 | Echo max |
|---|---|---|---|---|
| First pacer | 10 M | 54 s | 174 ms | 538 ms |
| Chosen pacer | 10 M | 62 s | 94 ms | 712 ms |
| First pacer | 2.4 M | 13.5, 14.8, 13.4 s | 119, 127, 118 ms | 173, 244, 176 ms |
| Chosen pacer | 2.4 M | 17.1, 18.8, 18.9 s | 154, 125, 139 ms | 244, 241, 259 ms |
| First pacer, 64 KiB Raft window for learners | 2.4 M | 15.4 s | 104 ms | 122 ms |
| Chosen pacer, 64 KiB Raft window for learners | 2.4 M | 23.9, 22.1 s | 95, 99 ms | 118, 139 ms |

I expected the chosen pacer to remove the tail. On short moves it made the tail worse. Most of that tail is not the
snapshot: when it ends, Raft sends the learner every entry written meanwhile in one burst, and a slower snapshot makes
that burst larger. The last two rows confirm it.

The small window is not committed, because at 80 ms a learner would never catch up with a group that writes more than
0.8 MB/s. `CatchUpBudget` instead gives a learner 3 MB/s plus 1.5 times the group's write rate. In the simulator, with a
backlog of 6 MB, the most bytes sent to the learner in 20 ms fell from 5.0 MB to below 0.13 MB, and a learner of a group
that writes 10 MB/s still caught up within 2.6 s (`LearnerCatchUpTest`). `MigrationBenchmark` has not been run with it.

## Busy nodes

On separate virtual machines, copies between busy nodes ran at the lowest rate: 100 MB took 25 to 30 s, even within a site. The
pacer took the nodes' delays for a queue on the link. `SnapshotPacerTest`, as shares of a 400 Mbit/s link:

| Rule | Receiver delay swings by 6 ms | By 20 ms |
|---|---|---|
| Tolerate twice the mean delay that remains at the lowest rate | 49% | 6% |
| Tolerate half its peak, and take the minimum over longer intervals | 6% | 6% |
| Tolerate its peak | Over 60% | 30% |
| Also undo a decrease if a chunk sent before it arrives without delay | 79% | 62% |

The last rule is TCP's undo of a spurious timeout. It also helps quiet links: from 72 to 84% of 100 Mbit/s, with a p99 queue of
2.9 ms instead of 4.7. Within a site the lowest rate is now 30 MB/s.

Only the leader sent, so all regions left one node. With the nearest idle voter as sender, 41 regions of 100 MB converge in 48 s of
virtual time instead of 105.
