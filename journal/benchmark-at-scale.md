# The benchmark's own tools at 82 nodes

The load generator and the emulator share the cores with the nodes, and the p99 targets are 2 to 8 ms.

## File descriptors

The first start of 41 x 2 nodes on an idle 32-core machine did not finish in 200 s. The emulator had logged 406,618 failed
accepts, "Too many open files": 3,280 pairs of nodes in different sites, four traffic classes and two sockets each need
26,240 descriptors, plus 3,280 listeners, and the limit was 20,000. With part of the mesh missing and redialing, the idle
nodes took 7 to 10.5 cores and the emulator 3.3; the load ran at 13,000 to 27,000 rows/s.

The emulator is now split over processes by the lower site of each link. That keeps the head office's inbound cap exact;
another site's cap applies once per process. It was tested with a lowered limit on eight sites, not yet at 82 nodes.

## CPU and pauses: no gain shown

Changes: one timer per emulator thread in place of one per stream; tellers hand completions to a recorder thread in place
of taking two global locks; the history is striped. To compare them, 34,000 operations/s were offered to one PostgreSQL
server behind 6 ms links. The machine was shared and overloaded, so every run fell behind and they are not comparable:

| Variant | Load average | Answered/s | Generator cores | Emulator cores | Delay error p50 |
|---|---|---|---|---|---|
| Before, 4 emulator threads | 18 | 15,456 | 1.86 | 1.43 | not recorded |
| After, 4 threads | 59 | 8,266 | 2.11 | 1.31 | 0.48 ms |
| After, 8 threads | 51 | 6,850 | 1.85 | 1.24 | 0.57 ms |
| After, 2 threads, tellers on virtual threads | 40 | 6,200 | 1.95 | 0.70 | 27.5 ms |

Two emulator threads are too few. The two top entries of the generator's profile, 46% of 185 samples, are the kernel's
context switch and an unlock in the kernel, so the next thing to try is fewer wake-ups per operation.

A wrong guess: a 192 MiB young generation was meant to make the emulator's pauses rare. It postponed the first collection,
which copies all connection state, into the run: 45 and 59 ms, against 2.3 ms about every 2 s with 16 MiB. It is back at 16.

## Checks

The checker scanned all of an account's rows for each read, which is quadratic on a hot key. It now uses prefix sums.

Interest depends on the balance at the serialization point, which a client cannot know. So the run writes its amounts as
rows, and debits their total from one account: the trial balance stays constant and checks atomicity for free.

Serializable pgbench on PostgreSQL gave 32 transactions/s (2 s, shared machine), and 321 (6 s, idle machine) with
`enable_seqscan = off`. The suspected cause is the table-wide predicate lock of a scan of the ten branches.
