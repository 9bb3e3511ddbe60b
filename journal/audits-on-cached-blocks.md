# Keeping audits on cached column blocks

## Problem

On `region`, the slowest audit of a payday run took 10 to 67 s, against about a second on an idle cluster. Building a block costs about 4 µs per row, so all blocks of
11 million rows cost 44 core-seconds. Reading the code gave four ways in which a query built blocks although a copy had them. None was traced in those runs themselves.

| Cause | Why it grows | Change |
|---|---|---|
| Upkeep or a later query merged a patch, and a scan below the merged writes rebuilt the block. A newer patch was read again whole. | An older query finds more such blocks, and each makes it older. With a merge per block every 20 s, each second of age adds about 2 core-seconds (computed). | Each row has its timestamp, and a scan reads only the newer rows from the store. |
| A node crossed the busy threshold, or a step of its load, and its chunks went to other copies at once. | One query pays for a whole node's blocks. | The gateway remembers who read each chunk. A node takes over a sixteenth of its share per query. |
| A node that built one chunk looked slow, and lost its cached chunks to copies without blocks. | Those then looked slow too. | A move is charged the build, and the rate of a build moves no cached chunk. |
| A stall of 0.15 s restarted the query without the node. | Other copies then built all its blocks. | The query first runs for as long as that build would take. |

## Options

| Option | Verdict, by arithmetic |
|---|---|
| Merge only the writes below the oldest running scan | A node does not know the queries that have yet to reach it, and one long query would make every patch grow. |
| Keep earlier bases for old readers | Doubles the files, and needs the same horizon. |
| Keep tombstones in the base | Every scan would filter them. A block records its newest deletion instead, and a scan below that still rebuilds. |
| Build the blocks of every copy in advance | Three times the upkeep, also at the hot site. |
| Ask the nodes which blocks they have | Exact, and shared by all gateways, but it adds a trip or a report per table. The gateway's history needs no message. |

**Price.** A site that becomes hot keeps reading cached chunks for some more queries, within its background budget: ten of each kind in `ChunkHandoverTest`. A restart for a node that is
really slow comes later, unless another copy has read its chunks in the last two minutes.

## Measured

Only the version before these changes was timed, in single runs of five nodes and their client on three cores, with the quick compiler. The changes have tests, but no timing.

| Accounts; history rows; operations/s | Audits' medians, times their idle time | The slowest |
|---|---|---|
| 730,000; 1.2 million; 2,000 | 4.0 to 5.3 | 3.4 s |
| 400,000; 1.5 million; 1,200, beside a test run | 2.0 to 2.5 | 45 s for one `skewed_exposure`; otherwise 1.3 s |

## A replica scan at a node without the table

A later `skewed_exposure` took 24 s instead of 0.3 s on three sites. A profile showed a hot node decoding all accounts as rows, which its neighbor read for it. The planner had left that busy node out, and so chose a
`Replica Scan` of `accounts`, while the scheduler kept chunks there for their blocks. Such a scan is now priced for every copy that may get chunks. The 45 s above were the same audit, but their plan was not recorded.

## Rows above the snapshot

A patch sought the older version of each row that was inserted after the query's snapshot, which was about a tenth of the audits' CPU time at the peak. One seek per view now finds that a table has no older versions. It was not timed.

## What remains

In one quiet run of `region` with all these changes, the five audits' medians were 1.9 to 3.1 times their idle times. The slowest took 3.5 to 7.1 times, and at most 1.5 s. The target is 3 times for each answer.

Building blocks was 28% of the queries' CPU time while the hot site handed its chunks over. A sixteenth of a node's share takes about 200 ms to build, and its whole share 70 ms to scan.
Smaller steps would lower the slowest answers, but keep scans at the hot site for longer. They were not tried. Once the handover had ended, audits took 2.1 to 2.6 times their idle time.

**Open: the first audit after a load.** In three later runs, the slowest answers took 6.6, 42 and 2.6 s. Six traced runs then explained them. The slowest audit was always the first one, `segment_totals`, which starts with the warm-up.
It took 19, 20, 25, 27, 36 and 74 s, and counts as measured if it ends after the warm-up. Its plan was the usual one. Three of five sampled stacks were in `BlockLoader`: no node has a block yet, and queries used 27 to 59 core-seconds meanwhile.
The tellers saturate the cores then, so the background budget holds queries near their minimum. The two slowest runs also lost 6 to 14% of their cores to steal. It is a lack of CPU time, and no hang.
Building the blocks during or right after a load was not tried.
