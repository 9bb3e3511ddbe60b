# The session thread, the scheduler and the collector at the peak

## Problem

At b3ca7f2b the hot site answered its 20,400 operations/s with a home read p99 of 0.4 to 1.5 s. I had blamed CPU time alone.

## Method

Three virtual machines: the hot site with two nodes on two pinned cores each, and two sites of one node. A patched generator sent 90% of
22,667 operations/s to the hot site, after a ramp of 30 s. The bank had a region's real 73,000 accounts per site. Figures are the p99 of
5 s windows in single runs. The host stole 0 to 13% of the time, which often outweighed the change under test, and other changes landed between runs.

These machines run under nested virtualization, which explains much:

| Event | Cost |
|---|---|
| An exit to the hypervisor (`cpuid`); a wake-up needs several | 7 µs |
| A cache miss in 512 MiB, on small and on huge pages | 250 to 460 ns; 190 to 340 ns |
| The first touch of memory | 4 ms per MiB |

## Each change

| Change | Result |
|---|---|
| None | 12,000 to 19,000 operations/s answered; the backlog never drained |
| [Mirrors](mirrors.md) | All answered. 41 ms in the best window, seconds in most |
| ZGC's heap on huge pages, on one of the two nodes | The session loop was 68% busy against 64%: no gain. Young collections took 0.2 to 0.4 s against 0.4 to 0.7 s, but that node also followed fewer groups. Kept, since it replaces the pretouch. |
| Shared worker threads | Resuming a virtual thread fell from 6 or 7% of the session loop to under 2% |
| Fewer allocations in the protocol, the codecs and single-row inserts | Not timed alone. With the workers, 17,100/s had 4 to 16 ms, but only after 25 s at 77 to 200 ms, while C2 caught up. |
| Early compilation without uncommon traps, the assistant thread and cache loads, together | 4 to 21 ms at 20,400/s, from the first window |
| Real-time priority, switched every 10 s in one run | 2.9, 2.9, 10, 3.7, 3.7 and 4.7 ms against 3.8, 42, 44 and 3.8 |

**Trap limits.** A limit of 0 also disabled the intrinsic that allocates a capturing lambda: 55 ns instead of 11. It is now 1. In one run each, on different machines
and with unpinned nodes, the hot site used 2.75 cores instead of 3.1, but the second machine lost five times as much to the hypervisor.

**Workers.** A backlog puts all 500 connections in rotation. Each session's stack was then cold and needed the collector's slow path, so
the loop was slowest when it had to catch up.

**Real-time priority.** A scheduler trace showed the session loop runnable for over 1 ms, behind the store writer, a flush or even an
idle-priority thread, in 4% of the time. Once a loop has had more than its share, Linux's fair scheduler picks the other thread, and
reconsiders only at the next tick of 4 ms. With the real-time policy such waits were 0.1% of the time, on 41 sites.

## What remains: each collection

A cycle of ZGC, every 6.5 s at the peak, arms the entry barrier of every compiled method twice. The first caller of each method then
executes `cpuid`. The session loop uses about 1,100 methods and the node loop 2,000, so the barriers took about 60 ms per cycle.
In one run, over half of the reads slower than 4 ms were in bursts that touched a cycle. The remedy is less allocation, now about 18 KB
per operation, and its profile is flat.

## Tried without gain

| Idea | Result |
|---|---|
| Idle-priority spinners, so that no core halts | The loops were about 5% less busy, for all of the idle time |
| More inlining, for fewer compiled methods | 8 to 20% fewer methods, for 50 to 75% more compiler time |
| Serial with 32 MiB young, G1 with 48 MiB, both promoting at once | Five to seven pauses a second, of 7 to 14 ms |
| Huge pages and no trimming for `malloc` | Timed with the heap's huge pages; no gain |
| Generational Shenandoah on one of the two nodes | Three cycles instead of five or six, and half the time in entry barriers. But C2 still took half a core after two minutes, and the session loop's median delay was 5 ms against 0.1. |
