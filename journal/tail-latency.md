# The tail of home reads

## Problem

At aa2b1cf, 10,200 mixed operations/s on a two-core node gave a balance p99 of 16 to 86 ms. A scheduler trace attributed
it to G1's pauses, and to a compiler, a marking thread or a compaction that took one core while both loops shared the
other. ZGC with those threads in `SCHED_IDLE` gave 2.5 to 3.5 ms in that experiment; ZGC alone 3.3 to 144 ms, and idle
priority alone 14 ms. The machines and the method below are those of [direct-reads.md](direct-reads.md).

## Idle priority

Linux counts a core with only idle threads as free when it places a waking thread. Niceness lacks that property.

- **Privilege.** A thread can leave `SCHED_IDLE` only with an `RLIMIT_NICE` of 20. A probe thread tries it, and without it
  nothing becomes idle.
- **Inversion.** A loop that waits for an idle thread's lock frees its own core for it. That fails if other processes
  compete: a safepoint would then wait about 200 ms per competitor, by the weights. So unpinned local nodes don't use it.
- **Starvation.** My first governor gave all background threads together 0.15 cores. A loaded node was then still running
  profiling code after a minute, and that code left no idle time: one core answered 15,000 reads/s. Compilers are now a
  set of their own, and are raised for a second whenever they stay runnable with less than 0.6 cores.
  The others are raised below 0.3 cores on a saturated node.

## Sessions on the pool

A session moved to the pool after 2 ms of excess *elapsed* time, and paid that off at 0.4 ms per request. One pause or cold
code therefore exiled a connection for up to 125 requests. The pool's threads preempted the loop, which exiled more. In
payday 70% of session time was on the pool, and reads queued for 2.5 s. Now elapsed time only arouses suspicion, which
CPU time must confirm. With that, and ordinary priority for starved threads, one core answered 22,000 to 45,000 reads/s.

## A CPU for each loop

A scheduler trace of the 41-site run showed one loop queued behind the other while the second core was idle. Each loop now
has its half of the CPUs, and the other threads may use all. Balance p99 on two machines, run in opposite orders:

| Load | Any CPU | Own CPU |
|---|---|---|
| Only balances at the leaseholder, 10,000/s | 2.1, 1.8 ms | 0.32, 0.20 ms |
| Only balances at the neighbor, 10,000/s | 2.7, 2.5 ms | 1.0, 0.74 ms |
| Mixed, 5,100/s at each of two nodes | 8.3, 3.5 ms | 3.3, 2.7 ms |
| Mixed, 7,500/s each, two windows | 115 and 28, 10 and 22 ms | 8.1 and 40, 4.4 and 4.5 ms |
| Mixed, 10,200/s each | 310, 59 ms | 40, 17 ms |

The second machine's host stole three to nine times as much CPU time in its "any CPU" run; the first machine's did not.

## Batch priority

A trace at 9,000/s then showed who delayed a runnable loop by more than 1 ms. In quiet windows it was mostly the store writer.
In the worst window it was a starved compiler at ordinary priority, which takes half of a core from a loop that needs 65%.

The store writer, flushes and the virtual threads' pool now run in `SCHED_BATCH` at niceness 5: they don't preempt when they
wake, and can't starve. A starved set gets the same, and ordinary priority only after 5 s. I timed the two changes together.
Balance p99 in windows of 12 to 15 s, with the builds in opposite orders:

| Mixed load per node | Machine | Before | After |
|---|---|---|---|
| 7,500/s | 1 | 42, 17 ms | 17, 17 ms |
| | 2 | 14, 16 ms | 2.7, 3.0 ms |
| 9,000/s | 1 | 204 ms | 32 ms |
| | 2 | 11 ms | 4.3 ms |
| 10,200/s | 1 | 160, 25, 554 ms | 19, 26, 30 ms |
| | 2 | 180, 6.2, 54 ms | 29, 4.9, 4.4 ms |

The second machine's host again stole more CPU time in the "before" run.

## Missed

**The target of 4 ms at 10,200/s is missed.** The median is 0.16 to 0.3 ms. An operation of the mix takes 137 to 152 µs of
the node, so each loop is 60% to 65% busy and recovers slowly from any stall. I have not traced the last build. Next:

- Half of these reads hop, and wait behind transfers on the neighbor's node loop. They could have their own thread there.
- In the 41-site run the loops are 85% busy, so even a batch thread's quarter of a core saturates them.
- There, 5% of the session loop is the slow path for resuming a virtual thread whose stack needs ZGC's barriers.

## Compilation

| Options | C2's time until a mixed load is compiled | CPU per operation after 48 s |
|---|---|---|
| Default | 44 s | 198 µs |
| `MaxInlineLevel=8`, `InlineSmallCode=1000`, `FreqInlineSize=120` | 23 s | 179 µs |
| C1 only | | 219 µs |

These ran side by side on a busy 32-core machine. The path is bound by cache misses and system calls, so deep inlining buys
little.

## Collector

ZGC's heap is shared memory, which gets no huge pages by default. Two nodes at 5,100 mixed operations/s each, on two machines:

| | CPU per operation | Balance p99 |
|---|---|---|
| ZGC | 329, 288 µs | 99, 31 ms |
| ZGC, huge pages for `malloc` | 253, 277 µs | 12, 21 ms |
| Generational Shenandoah, the same | 302, 258 µs | 51, 15 ms |

I expected Shenandoah's huge pages and compressed pointers to win, but the runs differ more than the options. The caches
were still filling in all of them. ZGC stays. Nodes of 1 GiB keep G1.
