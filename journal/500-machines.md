# The bank on 500 machines

## Question

Does the cluster work with 1,000 machines? The largest earlier run had [251](250-machines.md). One machine holds 144 idle nodes and none of their load, and [the simulation](thousand-nodes.md) has no sockets.

SQL should work everywhere within five minutes of the start. An idle node should take under 3% of a core, and the busiest under 15%. With `full` loaded, payday should miss at most 0.01%, also while 2% of the machines are lost,
and audits should take under 5 s.

## Result

**The question is still open. 1,000 machines were refused, so the run had 500. With emulated links, the load collapsed the head office's network, and no traffic ran.**
Without those links and with a twentieth of the postings, 458 nodes served two paydays and every answer was right. They missed 6.8%, and then 0.073% while nine nodes were lost.

This is 591ca8288 with `muro node`. 440 nodes had one core and 4 GiB, in 41 sites of 11 to 14. The hot site `r02` had eight further ones of four cores, `hq` six and `r07` four; those sites' clients used only these.
Each site's generator and emulator shared a machine of four or eight cores. Each figure is from one run, and the cluster took 44 minutes and 506 core-hours.

**The machines were poor, so the latencies say little about Muro.** Their speeds differed by 3.6x. At the peak, steal was 7% on the median node, 27% at the 90th percentile, and 66% on `r02-2`.
A bare round trip in a site took 2.9 ms, with a p99 of 24 ms; in the first payday, the hot site's p99 was 77 ms. The emulators' machines lost up to 62%.

| With emulated links | Measured | Target |
|---|---|---|
| SQL works | On half of the nodes after 90 s, on 90% after 100 s, and on 457 within 180 s. One was not seen to answer. | 300 s |
| An idle, empty node, three minutes after the start | 5.1% of a core, with about 2 points for the compilers. `hq-1` took 17%, and two nodes over 45% in a redial loop. | 3%; 15% |
| Load of 30 million accounts and 1 billion postings, with eight connections a site | Customers took about 150 s. **Accounts then stood still**, and I stopped the load after two more minutes. | |

| Without them: 3 million accounts and 100 million postings | Measured | Limit or target |
|---|---|---|
| Load, with two connections a site | 239 s | 8 s: [38 µs a row](second-run-with-2-billion-postings.md) on all 512 cores |
| First payday, 120 s | **6.8% missed**, 98% of them at the hot site, which answered 12,000 to 19,500/s. No audit was answered during it. | 0.01% |
| Second payday, 180 s; nine nodes paused for good after 102 s | **0.073% missed.** The hot site carried 20,400/s, with backlogs of up to 5 s. | 0.01% |
| Its home read, median and p99 | 7.4 and 3,387 ms; at the hot site's peak 12 and 4,661 ms | Two bare hops: 6 ms in the median |
| Its home transfer | 26 and 722 ms | |
| Five audits, idle | 1.0 to 3.2 s; with the nodes lost, 1.0 to 4.6 s | 5 s |
| Their medians in the second payday | 1.3 to 2.5 s, and 6.2 s for dormant accounts. One of 56 failed. | 5 s |
| A node with data, in the minute after the last check | 5.6% of a core; the busiest 36% | 3%; 15% |

```sh
muro bench payday --profile full --ids scattered --seed 7302 --hot-site r02 --no-probe --customers 1200000 --accounts 3000000 --history-rows 100000000 \
  --load-order range --load-connections 2 --seconds 120 --min-warm-up-seconds 90 --site SITE --records run1
```

I helped twice. I ended `r23-1` during the load, since it was in its redial loop and held back its site's rows. In the second payday, the hot site's clients avoided `r02-2` and `r02-8`, the two machines with 48 to 66% steal.
That payday also had a settled layout and compiled code, so the gain of each is not known. The allocator found the larger machines by itself: the hot site's one-core nodes held no copy.

## Where the time goes

| Phase, by site | Half had finished | 90% | The last | Why the last ones were last |
|---|---|---|---|---|
| Customers | 25 s | 28 s | 59 s | `r23` loaded through the node in the redial loop. |
| Accounts | 81 s | 83 s | 122 s | The same |
| Postings | 182 s | 222 s | 239 s | `r33`; not examined |
| p99 of the second payday | 108 ms | 380 ms | 4,571 ms | The hot site's backlogs, whose cause was not profiled. They began before the loss. |

These are percent of the nodes' cores. Sending is the time of the kernel and the network's tunnel outside the node's process.

| Phase | Computing | Sending | On disk | Steal | Idle | The largest shares of the computing |
|---|---|---|---|---|---|---|
| Customers and accounts | 15 | 9 | 0.1 | 8 | 67 | Compilers 49, node loops 23, `COPY` 15 |
| Postings, until 90% | 20 | 9 | 0.2 | 9 | 61 | Compilers 37, node loops 23, `COPY` 7 |
| The second peak | 15 | 14 | 0.6 | 11 | 59 | Node loops 42, sessions 13, compilers 9, logs 7 |

The loads mostly waited, on their two connections a site. An operation cost 2.4 ms of CPU over all nodes, most of it the idle nodes' own upkeep and the audits; two nodes of a site spend 0.12 ms.
By the warm-up, the allocator had made over 1,000 moves to spread followers, yet `hq`'s larger nodes held 75 copies each, and the median node two. The run ended with 601 groups.

## Obstacles

| Obstacle | Measurement | State |
|---|---|---|
| **A site whose link saturates stays cut off.** | The tunnel on `hq`'s emulator machine took 96% of a core, and a bare round trip to it 870 ms. Each node there lost and redialed about 450 peers every 10 to 30 s. That went on for the 30 s that I waited after the load, and came back at a new start without any load. | [Open](thousand-nodes.md#redial-storms-still-open). 14527ba74 backs off for longer, and has not run here. |
| The global indexes' copies were all at `hq`, `r01` and `r02`. | The accounts' primary key had four groups. One node of one core led seven groups, and stalled for 2 to 3 s. The cluster sent 95 MB/s without a commit. | 3f6d56db6 spreads them over all sites, and b965b9ab4 sends less again. Neither has run here. |
| The same three one-core nodes fell into a redial loop at each start. | Their cores were full for minutes, with up to 126 lost peers. Their speeds were ordinary. | Open |
| A silent gateway costs its clients their timeout. | Each of the nine sites missed 208 to 243 operations within one 5 s window, and then at most three. The generator leaves a node after 6 s. The hot site's 2,334 misses came 30 s later, from its backlog. | The groups' failover is not the cause, as far as the other 31 sites show: they missed three operations after the loss. |
| One machine with steal limits the hot site. | In the first payday, `r02-2` had 6% idle time, and the other large nodes 19 to 55%. `show_headroom()` gave 39,600/s at even load, and 11,000/s at the peak. | Open |

The lost nodes were paused, not destroyed, and stayed so through the final check. No rebuild had begun when the moves were read, under two minutes later, so none was measured.

## Mistakes

- I restarted the nodes empty with one command, which reached some machines later than others. The new nodes joined the old cluster, and four minutes went by. Stop all nodes first.
- One emulator machine per site sends the whole site's packets through one tunnel thread. I had read that limit, and rehearsed only on loopback. The next run needs fewer nodes per emulator, or a network with its own delays.
