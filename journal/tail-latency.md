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
  set of their own, and get ordinary priority for a second whenever they stay runnable with less than 0.6 cores.
  The others get it below 0.3 cores on a saturated node.

## Sessions on the pool

A session moved to the pool after 2 ms of excess *elapsed* time, and paid that off at 0.4 ms per request. One pause or cold
code therefore exiled a connection for up to 125 requests. The pool's threads preempted the loop, which exiled more. In
payday 70% of session time was on the pool, and reads queued for 2.5 s. Now elapsed time only arouses suspicion, which
CPU time must confirm. With that, and ordinary priority for starved threads, one core answered 22,000 to 45,000 reads/s.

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
