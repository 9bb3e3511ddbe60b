# Ending the migration storm, and pricing the size of a group

## The problem

A load of 2 billion postings on 41 sites made 321 moves of 240 GB to "free the disk", nearly twice the data. One group moved 13 times, and moves went on during payday.
Each site had two nodes on one disk of 24 GB. At 2 GiB, every region was also cut into two to four groups, so half of its home transfers needed two-phase commit.

The simulator had never shown it: its free space was exactly the disk minus the node's groups. `SyntheticDisks` now has file systems that nodes share, other files,
compactions that write up to 2.5 GiB per node before they delete anything, and dropped copies that stay for a minute. With it the old allocator storms too.

| Cause | Effect |
|---|---|
| A node's capacity was its stored bytes plus the momentary free space. | Each compaction lowered the quota by gigabytes, and copies left. |
| Two nodes each counted the shared free space as their own, and the sibling was the first choice. | Moves within one disk freed nothing, and needed room for a second copy. |
| One quota served for giving up and for receiving. | A copy could return as soon as the compaction ended. |
| Half of each disk was the reserve. | Any site that followed three others had to give up a copy. |
| A leader that an election had moved returned only during the load, and only up to 256 MiB. | Regions were led outside their sites. |

## Options

| Option | Verdict |
|---|---|
| Average the free space | Not built. A load compacts for most of its time, so the mean is low too, and it rises when the load ends. |
| Let each node sum its files, and subtract them from the used space | Not built. It needs a walk of every directory, and must still tell caches and obsolete files from live ones. |
| The highest sum of free and live bytes in 10 to 20 minutes | Chosen. It needs only the file system's identity, and learns other programs' files, logs and caches. Its price: a disk that another program fills is relieved after 10 to 20 minutes. |

The reserve is 3 GiB a node, because level 0 holds 2.5 GiB. A file system gives up copies above its capacity minus that, and receives them only up to 90% of it.
The first choice is a receiver below its share of all bytes, which then stays below the limit however long the load goes on. Free space only postpones a copy.

## Measured in virtual time

`SmallDiskTest -Dmuro.siteCount=41`: regions of 3.2 GB, 4 GB of other files on each disk, 20 minutes of load and 25 of rest.

| Disk | Allocator | Copies | Copied, of one copy of the data | Least free space |
|---|---|---|---|---|
| 24 GB | Before | 2,394, of which about 1,100 returned to a former node | 2,062% | 0 |
| 24 GB | After | 47, all at the start | 0.4% | 2.2 GB |
| 20 GB | Before | 2,641 | 2,037% | 0 |
| 20 GB | After | 51 | 7.7% | 0.3 GB |

The simulator is harsher than the real run, since each received copy starts a compaction. On 20 GB, four sites cannot hold the four regions that the standby rule gives them, and each gives up one.
`FullSizePlacementTest` loads 6 TB onto disks that end 80% full, and copies 247 GB, or 4.1%. The first two minutes of requests then move another 990 GB
to spread the leaders, as they did before (940 GB).

## A disk that stays full

Four sites of two nodes shared a `tmpfs` of 900 MB per site. In the first run the load stopped for good: `hq` held 447 MB of live bytes and 283 MB of logs, and refused new data,
while the allocator still assumed the whole disk. It also gave `hq` its leader back ten times, which the node refused. Now a file system that has refused data for a minute has its present capacity, and gets no leader.

One further run of each version loaded four regions of 124 MB onto those disks, on two cores of a shared machine:

| Version | Result | Moves to free a disk |
|---|---|---|
| 0.6.0 | The load failed with 53100. | One done, and three still running at the failure |
| Now | The load ended, and every answer of the following traffic was right. | One: `hq` gave up the fourth region that it held. |

That one copy is a quarter of this tiny data, so the run confirms that nothing returns, not the 5%. The logs also kept `hq` just below the space at which it leads, so its region was led at `r03`.

## The size of a group

A cut costs a second participant for each commit that spans it. A large group costs its indivisibility, which I took as its bytes times the duration of their copy.
So the limit is 2 GiB × √(1 + price of the spanning commits / a group's upkeep). One spanning commit a second gives 7 GB, and 30 give 38 GB. Half a disk caps it.

- A load and a night show no commits. So the rows of one site count as one spanning commit a second, and the highest measured rate is remembered. A split copies nothing, so a late one loses nothing.
- I first priced the size by the commits that wait for a rebuild. With one loss a month, the break-even was 40 TB (computed), so that term decides nothing.
- Separated columns leave the group first, and are cut at 2 GiB.

## What failed

| Guess | Result |
|---|---|
| An excess must always last 15 s, since a split reports its bytes twice. | Leaders that moved for load then left nodes at 20.4 GB. An excess from an incoming copy now counts at once. |
| A copy needs twice its size in free space. | On disks with 3 GB free no leader could move, and the busiest had 1.83 times the mean. The margin is now at most 1 GiB. |
| The best receiver is the least loaded node with free space. | While compactions filled the others, that was the site's agent, which had to pass the leader on. The busiest leader had 1.55 to 1.68 times the mean. A move now waits unless its receiver stays under the limit. |
| After the fix, payday copies nothing. | Straight after a load, two other regions moved to the hot site, one of whose samples stands for 800 operations. A group that a load has placed now needs ten samples from the new site. |

## What remains

- In a site of two to five nodes with separate disks, a region's documents stay on one node until its disk is full. They then move late, and in bulk.
- With compactions, the busiest leader of `FullSizePlacementTest` has 1.44, 1.47 and 1.52 times the mean on seeds 1 to 3. The limit is 1.5, and the test runs seed 1.
- The disks' capacity and the nodes that a group has left are not stored, so a new allocator assumes whole disks for ten minutes.
