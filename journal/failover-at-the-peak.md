# Losing the hot site at the peak

## Problem

On 41 sites, the substitute served at most half of 20,400 operations/s, and even at 6,120/s its customers never had home latency.

## Method

Four sites on three virtual machines, with the round trips of `r03` and its neighbors: 20, 21 and 21 ms. The hot site and its substitute had
eight cores each, and two nodes on two pinned cores each. A patched schedule gave each site the rate and the region of one of 41, so that the
substitute was as cold as there. All runs are single, and other work on the cost per operation landed between them, so no row isolates one change.
Times count from the fault.

| Rate at the site | State | Served in the first 12 s | Backlog gone | Missed |
|---|---|---|---|---|
| 6,120 | b3ca7f2b | All, with a read p99 of 50 to 300 ms; home latency after 19 s | 4 s | 5,889, by a bug of the generator |
| 12,240 | The election goes to the standby | 4,000 to 7,000/s | Never | 62,671 |
| 12,240 | Eager compilation; by chance no early repair | 6,000 to 10,000/s | Never | About 24,000 |
| 12,240 | Mirrors, separate admission of reads, C2 at idle priority | 10,000 to 21,000/s | 11 s | 0 |
| 12,240 | Everything below | 11,000 to 23,000/s | 7 s; home latency after 15 s | 0 |
| 20,400 | The standby loads its cache; 200 TLS handshakes | 5,500 to 12,700/s | Never | Over 190,000 |
| 20,400 | Few handshakes; a rebalancing copy | 7,000 to 14,800/s | Never | 129,430 |
| 20,400 | No copies, C1 never starved, pools connect gradually | 12,000 to 19,000/s | Not in 24 s | 12,812 |
| 20,400 | The same without a profiler, after a longer peak | 14,600 to 26,000/s | 17 s; home reads after 23 s | 99 |
| 20,400 | Compaction waits, adjacent followers | 12,700 to 21,200/s | 31 s | 451 |

## Causes

- **The election was a coin toss.** Under load the followers' logs always differ, and the longer one wins. This was found by reading, and
  reproduced in the simulator. The winner now hands over. Equally near sites were also ranked by noise, hence `StandbyRule`.
- **Compilation.** C2 took 0.4 cores per node for 20 s. Thresholds of a twentieth compile the tellers' paths at a quiet site's rate. Without
  uncommon traps, the peak discarded 43 compiled methods in its first seconds instead of 109. A warm node's CPU was the same, 1.6 to 1.8 cores,
  but those options also disable some intrinsics and loop predication, and I did not time the two apart.
- **The allocator's own copies.** The early repair, and later a move between the two saturated nodes, each took 0.2 to 0.3 cores for 10 s. A
  saturated site's pings were also slow, so it lost its copies at the return.
- **TLS.** A handshake in the JDK's uncompiled code took about 25 ms. The SQL port now uses BoringSSL. The benchmark's clients are on loopback,
  so that gain is not measured.
- **Cold caches.** Misses took a quarter of the CPU, half of it on the node loop. With the standby's cache load they still take 4 to 12%, and mirrors start empty.
- **Admission.** Reads waited for permits that transfers held; see [admission-control.md](admission-control.md).
- **The instrument.** The lost site's generator spun in its search for an arrival, so its earlier counts of misses and its times for the return were
  wrong. The substitute's generator opened 1,100 connections at once, and sent nothing for 2 s.

Wrong guesses: SCRAM (0.5% of the server's and of the client's CPU), and parsing per connection, which is cached. A merge needs equal voters,
so it cannot join halves that are on different nodes.

Letting compaction wait showed no gain: the one run with it was worse. There, one node needed its whole session core for 12,000/s, and I don't know why.

## Missed

The clients move after 1.1 s and their pools are open after about 2.5 s, so the backlog is about 40,000 operations. Draining it by 10 s needs 26,000/s
from the first second. A warm site serves 25,000 to 34,000/s on these machines, and a cold one about 20,000/s. The remaining cold costs are store reads and
cache loads, reads at the other node, and C2. Next: keep mirrors between the standby's nodes before a failure.

The two sites that only send remote requests were served again after 1.2 to 1.3 s at 6,120/s and in the second run at 12,240/s. At the peak, a few of their operations still took
over 0.5 s as late as 15 s. The substitute's own clients share its saturated nodes, and stalled until 5 and 20 s.

## The real region size

`bench outage --profile region --ids scattered --seed 51001 --seconds 105` after a payday, on an idle 32-core machine; one run per row. Each row has several changes, so none isolates a gain.

| Build | Missed | Other sites served again | The lost site's reads have home latency |
|---|---|---|---|
| 0c2ac4b6, on a slower machine | 22.7% | 40 s | Never |
| ed0f813c | 0.26% | 27 s | Never |
| The changes below, on a host that was 1.3 times slower, with profilers | 3 operations | 1.8 s | 17 s |
| Later, with the earlier total of memory, real-time loops, seed 51002 and another hot site | 2 operations | 34 s | Never |

Per-thread CPU times of the second run showed one saturated node, the new leader. Its neighbor used 1.3 cores.

| Cause | Evidence | Change |
|---|---|---|
| The standby was not warm. It counted a quarter of the leader's reads, and its own mirror's four times. | By arithmetic. Its sessions took 80% of a core, against 43% at the lost leader. | The factor grows with the square of the leader's rate. In the third run the standby had given up a fifth of its own mirror's hits before the fault. |
| Weights rose as slowly as they fall, with a half-life of a minute. | Cache loads went on for over 20 s after the fault. | A second estimate, with a half-life of 2 s, raises them. Only the slow one falls, so nothing oscillates. |
| Two regions need 900 MB, and resident spans had at most 690. | | A higher limit; the third run had 940 to 1,030 MB. That run also had a higher total, which was reverted. |
| A saturated node lowers its admission limit to the minimum, and each transfer holds its permit across the wide area. | By arithmetic: 128 permits at 70 ms allow 1,800 of the 2,800 transfers a second. Only transfers were missed. | The minimum is 320. With 384, `AdmissionQueueTest` still refused requests 2 s after an overload. The third run never fell below 471. |
| After 8 s of starvation, the optimizing compiler got half of a core. | It took 32% from 12 s after the fault, when the misses began. | After 45 s of CPU time it starves like other background threads. |

Retry storms and abandoned prepares were wrong guesses: the backlog of the first second drained within 5 s in both runs.

In the fourth run the standby's nodes had only 510 and 580 MB for resident spans. The leader's loop stayed 70 to 80% busy, and the neighbor's mirror still missed 1,700 times a second after 33 s.
Memory is the likely cause of the difference, but no run isolates it. The higher total would break the limit of 3.25 GiB resident for a node of 4 GiB.

What remained in the third run:

- The neighbor's mirror starts empty. Its misses fell from 12,700 to 2,400 a second in 8 s, and ended after 18 s. Until then the leader's loop answered them, 2 to 7 ms late. A mirror of the follower before the failure would avoid that; it was not built.
- Young collections ran back to back for 15 s and took, with the old ones, a quarter of a core on each node. A cycle at idle priority lasts 0.3 to 1.4 s, so the next is due at once.
- Transfers never counted as local. The remaining follower is [no longer the nearest site](follower-sites.md), so a commit takes 8 of the allowed 15 ms above its baseline.

## One lost node

The health check now removes a single node; its clients had waited for their 6 s timeout. Other sites were served again after 1.15 and 1.39 s.
At 6,120/s nothing was missed, and the lost half was led from the remaining node after 9 s. Over 5% of the reads still took 15 ms more than their baseline, on a node that was 90% busy.
At 20,400/s that node served 8,400 to 18,000/s, and kept its lease.

## Rebuilding

Two histories of 443 MB crossed one link of 400 Mbit/s in 12.1 s, which is 73%. From the first split, with the balances' 15 MB, it took 18.1 s, or 51%. Over 3 s of that were
waits for the next round, so rounds are now a second apart during a repair; that was not timed again.
