# The allocator in sites of 24 machines

## The problem

Two runs were planned: sites of 24 one-core machines whose disks are over half full of documents, and 41 sites in which three have a few larger machines. I modelled both in virtual time first,
in `DocumentSitesTest` and `MixedSitesTest`. Every new posting writes a document there, as in the benchmark. Unless stated, the figures are from that simulator, in which a copy runs at 25 MB/s.

## Four sites of 24 machines, with regions of 110 GB

| Case | Before | Cause | After |
|---|---|---|---|
| The load | 0.5 GB copied | | The same: 0.1% |
| Payday at one site | 17.7 GB copied | Once a part's documents had been cut at 2 GiB, one piece fitted under the limit of a merge and rejoined the narrow rows. Balancing the load then moved it. | 0.14 GB. Unused columns neither rejoin nor take part in such a move. |
| A destroyed machine with 14.3 GB | 200 s, of which 120 s is the wait | | 190 s, onto at least five machines |
| A new machine | It got nothing. | Bytes moved only off full disks. | 13.1 GB in eight copies, and no other move |
| The clients shift to a site without a copy | Not home after 300 s | Three causes; see below. | 42 s and 0.88 GB, or 0.8% |

| Cause of the slow shift | Change | Home after |
|---|---|---|
| The present month's documents had left with the past months', and each such group got one sample in ten seconds. Every transfer waited for it. | The documents of open slices stay with the narrow rows. A transfer then has two participants, not four. | |
| Each part paid back by itself, although a commit waits for the last one. | Parts of up to 256 MiB follow a confirmed shift at once. | 76 s, with the first change |
| Twenty samples without a write made read leases look best, which restarted the confirmation. Rare origins were ignored only beside the *leader's* site. | They are ignored beside any dominant site. | 42 s |

I first gave each lost copy to the emptiest machine. That was the site's agent, which loads leave empty, so it got nearly everything and the repair took 300 s. The receiver is now the one with the fewest incoming bytes.

A machine is filled from under a quarter of its share, and never during a load. Balancing all disks continuously would move up to a quarter of the data after a load, since the agents are empty and a load fills one range after another.

## Larger machines

| Option | Verdict |
|---|---|
| Shares in proportion to each node's cores | Not built. [Each connection soon waits for the slowest leader](site-scale-out.md), so a small machine with a thirtieth of the hot region would decide its p99. |
| Treat the site as its larger machines only, if they have a fifth of its cores | Chosen. It depends only on the machines, so it cannot oscillate, and all other rules stay. Up to five such machines keep a region in one group. |

The second follower site is charged for being smaller than the leader's site, so the hot region finds all three sites. The system group's leader moves to a larger machine, and does not leave it for a small one at a peak.

## A round at 1,000 nodes

With 41 sites of 24 nodes and about 1,400 groups, a round took 0.3 to 0.5 s. With 72 further key spaces for the slices it took 0.5 to 0.6 s, of which 40% indexed the groups' spans, three times a round.
That index and the families' alignment are now kept while no span changes. Rounds of both searches are spaced so that each takes a tenth of the time. The design search's pause had been capped at 10 to 60 s whatever
a round took, which may explain the allocator's 0.67 cores on 41 sites; that was not profiled.

Each leader sent its bytes per key space every second, and up to a thousand unchanged key samples every ten. For 900 groups that is about 3 MB/s into one node (computed). It now sends the first after each estimate, and the second when they change and every 100 s.

## Needless moves at a peak

| Observation | Cause | Change |
|---|---|---|
| On 41 real sites, a quiet region was split at the ramp and merged again. The simulator showed it with 1,400 groups. | One sample of the hot site stands for 800 operations. Guards existed for a new leader, but not for leases or partial copies. | A site's first ten samples of a group count at the group's median weight. |
| Quiet sites made 12 to 16 copies during another site's peak. | They were being prepared for a surge of their own, by noisier samples. | They wait for 30 minutes, unless a node is overloaded. |
| On `deep`, two to four leaders moved during the ramp. | The hot site gave up the global indexes, whose leaders take about 0.005 cores. | It does so only before or after a peak, or if the node is saturated. The system group still leaves the standby. |

Payday then moved nothing in the simulator, against 27 to 34 moves before.

## Loads

| Observation on real machines | Change |
|---|---|
| On 41 sites, an operator had to move three followers that throttled their regions. | Leaders report a follower that is a report behind the other. If its node is saturated, the copy moves once the load has waited twice as long as the copy takes. A node gives up one copy at a time. |
| On 72 machines, the first group's only move was a copy that never caught up, so it was not split. Its nodes also held the catalog, which lost its leader. | No copy precedes the first split. The first group leaves the system group's nodes while it is empty. |
| On 458 machines, all copies of the global indexes were in three sites, whose links saturated. Two indexes had only four groups. | Large sites have idle nodes for every part, so the nearest sites got them all. Parts now go to the sites that lead the fewest. A part that spans eight of the even cuts is cut again; I assume that a cut for size had come first. Tested only in virtual time. |
| 45 groups of dropped tables gathered on three nodes during the next load. | They merge in pairs, and not during a load. |

## What 96 real machines showed

That run had the first of these changes only. A region shifted to a new site of 24 machines at 830 operations/s. **It did not reach home latency in 125 s,** and copied 2.1% of a region. Most parts had moved 40 to 70 s after the shift.
The machines' processes got a third of their cores, and a copy of 37 MB took 5 to 11 s. The changes below were tested only in virtual time.

| Observation | Cause | Change |
|---|---|---|
| One part never moved. | An earlier move for load never caught up, and blocked its group. Two others failed at the same receiver. | Such a move is cancelled after 40 s plus a second per MB, and its receiver is avoided for five minutes. |
| Several parts moved only their accounts, and their history later or never. | Elections and moves had left them without a proven leader, so their shift was not confirmed as one. | Any small part follows a site that has dominated it for 22 s, if its own site's clients have left. |
| 48 splits and 40 moves for load in 150 s. One group changed its node seven times. | Probably a chain: a copy delays a small node's loop, and a node that is saturated beside idle ones gives up its leaders. | A node that sends or receives a copy is no such outlier. A leader's third move waits 30 s, its fourth 90 s. |
| Relief handed groups of documents to other sites. | They had too few samples to show their clients. | Rows stay in the site of their parent rows. |

A new machine received its first two groups, 3.2 GB, in 4.5 minutes beside the traffic. It was not watched until it had its share. A repair of 2 GB took 2.5 to 8 minutes beside the load.

## What remains

- A lost machine's copies come from about three leaders, because a part's documents stay on its nodes.
- In a site with larger machines, a load puts the documents on those too. They reach the small machines' disks only when the large ones are full, or after the load.
- The first requests rebalance every site for a surge. With the simulator's skew, in which the first 18% of the customers send half of the requests, that copies 28% of one copy of the narrow data, mostly within the sites.
- Only a move for load is cancelled when it stalls. Any other still blocks its group.
