# Halted cores and the tail

## Problem

At 1,500 operations/s per site, with every loop under half busy, home reads had a median of 1.1 ms and a p99 of 10 ms. The report showed 6 to 15% steal,
which I had taken for other tenants' use of the cores. A C program with a deadline every 400 µs, alone on its core, showed otherwise:

| Lateness in µs; 4 s per run | p50 | p99 |
|---|---|---|
| It sleeps; six runs | 94 to 97 | 2,645 to 6,550 |
| It spins; four runs | 0 | 0, 3, 56 and 15,475 |

So the host seldom takes a running core away, but resumes a halted one late. A read wakes one or two cores and a transfer about ten.
The guest's own halt polling was off. Other work kept the machine's remaining cores busy during these runs.

## Options

| Option | Verdict |
|---|---|
| The loops poll their sockets | Not built. At normal priority they would starve the collector, compaction and queries on a node of two cores. |
| A thread at idle priority spins in `pthread_spin_lock` | Not built. It would take half of the time from the other threads at idle priority. |
| A thread at idle priority calls `sched_yield` in a loop | Chosen |

[An earlier trial](session-thread-cost.md) had rejected such threads by the loops' CPU time, without looking at latency. This time they were switched every 15 s in one run: three
sites, 10,000 operations/s at the hot one, audits running. They were separate processes, also on the cores of the generator and the emulator.

| Home reads, ms, in windows of 5 s | p50 | p99 |
|---|---|---|
| Polling | 1.0, 1.0, 0.7; 0.7, 0.6, 0.7 | 184, 348, 11; 12, 7.1, 5.3 |
| Halting | 2.5, 2.4, 2.7; 1.1, 2.5, 1.6 | 33, 46, 70; 15, 49, 18 |

A profiler was attached at the start of the first two windows, which stalled the nodes in other runs too.

## Cost

A polling node fills its cores, takes cycles from their sibling hardware threads, and costs money where CPU time is billed. So it polls only after it has seen steal while it had work,
never under a CPU quota or on shared cores, and stops if the steal persists. The allocator, the query scheduler and the benchmark's CPU figures leave polling out.
The link emulator has the same problem and no background work, so its loop polls by itself.

## The generator

In three runs on `region`, the generator's timer fell 4 to 5 s behind, or most operations were missed at nearly idle nodes. Tests shared its cores, but at a niceness of −15 its seven runnable threads still got only 15 to 22% of a core each.
The likely cause is a kernel that packs unpinned threads onto few virtual CPUs. Beside a pinned cluster each loop is now pinned, and the dispatcher has a loop of its own.
That cut the timer's p99 lag to 29 ms, but did not solve it: in the next run the generator still used only 3.0 cores, and its median read took 70 ms where the probe's took 0.3 ms.
Steal on the generator's cores was not recorded, so it is also possible that the nodes' polling costs those cores their share of the host. The one run without any polling had a generator at 4.8 cores.

## Polling without a need

On a host with almost no steal, all ten nodes of `region` polled. One second above 1% had started it, and the first touch of a node's memory counts as steal. The steal must now last for 8 s.

`sched_yield` did not keep the pollers from competing: on a saturated node they took 26% of a core, beside 19% for compaction and 12% for audits. Beside
[real-time loops](real-time-loops.md) no other thread has idle priority, which ends that. With 1 to 3% steal, polling showed no gain in that entry's comparison.

On 41 machines, polling then took 58 of 164 cores. It now starts only above 4.5% of steal, between the ranges with and without a measured gain. The new threshold itself was not measured, since the test machine has no steal.
