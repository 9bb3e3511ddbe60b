# Warm nodes

## Problem

An election takes a second, but the node that took over was cold, and saturation starved the work that would have warmed it. On `deep` at 20,400 operations/s, 15b164a7 missed 15% of an `outage`
on a quiet machine. In a rolling restart, it answered 2,000 to 5,000 of 22,000 operations a second from the hot site's turn to the end of the run.

Unless stated, the figures here are single runs on a shared machine with a load average of 40 to 100. The nodes had their own cores, but the client did not, and its own lag had a p99 of 20 ms.
So the misses and the stalls of seconds are meaningful, and the latencies are not. Every answer was right.

    bin/muro bench outage --dir D --profile deep --ids scattered --hot-site r01 --seconds 132 --outage-seconds 30 --min-warm-up-seconds 45

## The loss of the site

| Build | Audits | Missed | Other sites served again after | The standby |
|---|---|---|---|---|
| Standby mirrors, without slices | No | 353,000 in 40 s | 39 s | Answered 9,000 to 15,000/s. It had no time to build the hot region's tails, and their misses took 41% of its session thread and a thread pool. |
| The same with slices | Yes | 1 | 32 s | Had no backlog after 5 s. Its loops later stalled twice, for 1.0 and 0.5 s. The first stall coincides with a profiler's detachment, and the second has no known cause. |
| 13c3326d, without a profiler | Yes | 1 | 1.95 s | The same without stalls. Its session loops' delay had a p99 of 3 ms. |

So on `deep`, **a cheap miss matters more than any preparation**: see [tails or seeks](resident-tails.md#tails-or-seeks). The gain of standby mirrors by themselves was not measured.
In the second run, the standby's neighbor had 36 misses in 600,000 reads of its mirrors. A mirror that starts empty had 12,700 a second [before](failover-at-the-peak.md).

| Option for the standby's neighbor | Verdict |
|---|---|
| Copy faster after the failover | 520 MB cost both nodes seconds of CPU time while they drain the backlog. |
| A second replica in each site | A third more disk and apply work, all year. |
| **A mirror of the follower, without a lease** | Chosen. It costs a batch every 62 ms, and only while the leader reports a peak. The elected follower keeps the feed, so its first batch grants the lease. |

## The full bank

**On 41 sites, 9e4a611e missed 255,000 operations, or 6% of the run.** The election took 1 s, and the standby answered 22,000 to 25,000/s for 10 s. Then the backlog grew the heap of its mirror's node,
whose limit for resident spans fell from 681 to 327 MiB, beside 473 MiB of hints. It stayed at 9,000 to 18,000/s. The clients returned 15 s after the site.
So the results on `deep` do not carry over. [Packed hints](packed-hints.md) and [a limit that ignores backlogs](memory-under-a-backlog.md) followed, and have not run in an outage on 41 sites.

## The return

Each step removed one cause, and showed the next.

| State | Result | Cause |
|---|---|---|
| The clients return after 3 s of answers | 129,000 missed, without slices | The allocator needed 5 s to move the leader. The target had stored the log but not applied it, so the group then had no leader for 3 s. |
| A transfer waits for the applied index. The returning nodes are cold until they have caught up. The interim leader hands back by itself. | 0 missed; the slowest took 2.4 s | The neighbor counted as warm before its first load had begun, and chunks of 96 KiB gave 18 MB/s. |
| A minimum of 6 s, and chunks of 512 KiB | The clients returned after 13 s, with a read p99 of 0.3 s. **Four seconds later the allocator moved the leader away again**, for 10 s; the slowest operation took 4.0 s. | Its sample window still named the substitute. The backlog's remote requests then drew two other regions' leaders to the hot site, and 3,200 of their operations missed. |
| The allocator keeps a leader where the newest samples are | Not run on `deep`. `AllocationSearchTest` reproduces the reversal. | |

The handback is a second control loop beside the allocator, and it misfired twice: by that reversal, and by returning a quiet region to a cold node after a burst of cross-region commits.
It now needs a lost predecessor, a peak, a warm target and 600 commits/s, and happens once. Speeding up the allocator instead would leave about 2 s for its three stages of reports.

The benchmark's health check now waits for `/ready` before it sends clients back, as the manual asks of a load balancer. Part of the gain comes from that change of the client.

## Restarts

Clients that came back at once ended the warm-up with their 201st statement, and saturated the interpreter.

| Option | Verdict |
|---|---|
| Only `/ready` | Drivers with a list of hosts do not ask it. |
| Refuse all sessions | It locks operators out, and prolongs the outage when all nodes start. |
| **16 sessions while cold, if another node is warm** | Chosen. |
| Store the list of resident spans | Not built. A leader's reports to its predecessor also cover a pause and an empty disk. |

One node of a two-node site leaves the other with the whole peak, and without the leader it can only forward it. So a rolling restart takes a busy site of up to three nodes as a whole.
The *small cluster* has five nodes that share four cores, 30,000 accounts and 5,000 operations/s. Its nodes use only the first compiler, and their warm-up reaches a limit of 10 s before its first transaction.
There, a rolling restart missed nothing. The read p99 was 0.8 to 1.5 s in the 10 s after each move of the clients, against a target of 100 ms. **It was not run at the real peak.**

| Change of the warm-up | Result on two cores |
|---|---|
| The heap's pages are touched beside it, not before | Warm after 47 s instead of 58. The target is 30 s. |
| The scratch loops are not real-time | 1.3% of the real loop's probes waited over 1 ms, instead of 8.7%. |

The compilers take 30 to 35 s of CPU time, the scratch cluster and its clients about 50, and the warm-up still ends at its limit. Reaching 30 s needs stored compiled code, or less inlining.

## Other faults

| Fault | Result |
|---|---|
| The hot site loses its mirror's node, on `deep` | 1 missed. The leader's node alone answered 22,000/s, with a read median of 120 to 230 ms for 20 s, and of 1 to 2 s for 20 s after the other's start. |
| It loses its leader's node, which returns empty, on the small cluster | 0 missed. The survivor failed `/ready`, so the clients left after 1.0 s. Other sites were served after 2.1 s, and the clients had home latency after 6 s. They returned 20 s after the node; the slowest operation then took 2.5 s. |
| It is paused 3 s after the standby's own restart without a warm-up, on the small cluster | 1 missed. Other sites were served after 4.3 s, and reads had home latency after 8 s. The clients returned 7 s after the site. |
| It is paused while the standby's syncs take 600 ms (`SyncDelay`), on the small cluster | The slow disk alone missed nothing, and raised the transfers' median from 41 to 75 ms. **With both faults, half of the operations missed**, 78,000 in all, until 13 s after the site's return. The third site led, and every quorum included the slow disk. Commits took 0.6 to 1.2 s, which probably occupied all the clients' connections. |

In the first case, the lost node held the site's read lease of `products`. A tenth of the reads therefore left the site, and later went to the cold node, which probably explains both periods. Nothing moves that lease yet.

## A restart at the peak

One run of `restart` on `deep`, with 250a21d20 and the [pinned collector](session-overload.md#where-the-backlog-waits) that was not kept, on a shared machine. **It missed 81,500 of 5.2 million operations, or 1.6%,** where 15b164a7 had never recovered.
The 300 s ended while the hot site was still restarting. I stopped the cluster too early, so **the run's answers were not checked**.

| Step | Until warm | Result |
|---|---|---|
| `hq-1`, the standby | 92 s: 6 to serve, 46 to compile, 44 for its log and caches | Nothing missed. The hot site stalled for about 3 s at the stop, and drained that in 25 s. Its leader logged no stall, and the cause is not known. |
| `hq-2`, the head office's leader | 55 s | It handed its groups to the hot site. About 55 operations a second timed out from the 25th second on. They were probably the head office's reads, whose few connections then each waited for a wide-area trip. |
| Both nodes of `r01` | | 80,000 missed in 20 s, while the standby answered 14,000 to 18,000/s. It then drained the backlog in 20 s. |

The hot site stopped in the second in which `hq-2` became warm. A pause until the standby has its own leaders back is the next thing to try.

**A client that does not ask `/ready` still collapses.** On three sites of one node, an upgrade of 3f6d56db6 at 13,700 operations a second missed 25% of 170 s, in one run with every answer right.
Nothing was missed until the hot node had restarted. That client returns once one probe connection has worked for 3 s, and the cold node then accepts 16 sessions. That probably explains the next 40 s, with 660 to 11,000 reads a second and no transfer.
The 30 s after them, in which the third node restarted, were no better. A second run, of 35772c5dd on six idle cores at 18,300 a second, missed 27%, and its clients did get the 57P03 of a node that warms up. They still missed 60% in the 30 s after that node was warm and led again, while the third one restarted. Admitting only superusers while cold would fail such a probe, unless it is a superuser's too, as here.

## Cold code under real-time loops

After a warm-up of only 10 s, a leader used both cores for 4,000 operations a second at its site, and stayed saturated for 45 s, in two of three runs. Those two had the real-time node loop of [an overload](session-overload.md#where-the-backlog-waits), which may have contributed. Its loops took 1.4 to 1.6 cores, which was within their real-time budget.
So the optimizing compiler got 0.1 cores, and the caches loaded 4 to 9 MB a second. I first blamed the budget for cache loads; raising it from 0.2 to 0.35 cores changed nothing.

The loops now lose the priority above half of the cores while a compiler with under 20 s of work starves. That rule has a unit test, but **its gain is not measured**: with it and a warm-up of 30 s, the site still answered only 17,400 of 20,000 a second in the first minute.
For the same reason the warm-up was not shortened to 30 s.

## Cold successors

A cold node refuses sessions, so a lost site's clients go to the next one. A leader now names the nearest warm voter as its successor, also for a graceful stop, and sends its weights to both. A cold voter campaigns last.
A suspect node stays the successor: one stall of 150 ms makes it so, and the other site has neither its caches nor its clients. This is tested only in the simulator.

## What remains

- Quiet runs of `outage` and `restart`, and an election under load in the warm-up.
- The loss of one of the hot site's nodes has not run again since the table [above](#other-faults), nor have faults during the burst or a move, or retry storms.
- With a slow disk at the standby, only a replacement of its replica would keep a site's loss cheap. With three sites, there is no target for one.
- A read lease stays at a cold or lost node.
- A quiet region's leader that leaves in a restart returns only through the allocator, which may prefer the hot site.
- The cache of recent results and the resident spans [remain two caches](memory-under-a-backlog.md#one-cache-in-place-of-two).
- A history without slices still has the slow misses of the first run.
