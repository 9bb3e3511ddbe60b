# Spreading the followers

## Problem

Each region's followers were its two nearest sites. With five sites, `hq` and `r01` then held every region, and the first node of each followed four.
In a quiet run of `region`, those two nodes were saturated for 55 s after the load, by applies that read RocksDB, compaction and key filters. `r03-1` followed nothing and was 75% idle.
All commits wait for one of those two nodes, so the layout "converged" only after 40 s of traffic, without a single move.

## Decisions

The nearest site stays a voter, since commits wait for it. The second follower is the cheapest by the cost model, which gained two terms: the round trip between the followers after a failover,
and 100 µs of store reads per commit for each site that a follower holds beyond its share. That figure is from [two profiles](real-time-loops.md#other-causes-of-the-tail).

| Regions followed | `hq` | `r01` | `r02` | `r03` | `r04` |
|---|---|---|---|---|---|
| Nearest sites | 4 + 0 | 4 + 0 | 1 + 0 | 0 | 1 + 0 |
| Now, on the first node + on the leader's | 2 + 1 | 2 + 0 | 2 + 0 | 1 + 0 | 2 + 0 |

| Option | Verdict |
|---|---|
| Price the excess in every score, from the present layout | Rejected by arithmetic: 100 µs are 5% of a region's score, above the margin of 2%, so the index groups' followers would start copies of whole regions after a load. |
| The same from a plan for the topology | Three of `hq`'s choices are within 2 ms. Noise in the round trips would change the plan, and then move a region. |
| **The plan places loaded ranges, and prices only new followers** | It starts no move, so it cannot oscillate. A crowded layout from an earlier release stays. |

The price is paid in an outage with few sites. Until the lost copy is replaced, the standby's commits wait for the second follower: with five sites 37 to 52 ms instead of 29 to 47.

## Side effects at 41 × 24 nodes

`FullSizePlacementTest` passed by thin margins, and the new followers broke it twice.

| Failure | Change | Result |
|---|---|---|
| The busiest leader had 1.51 times the mean. The profile puts such a node at 1.3 to 1.4 shares, so noise kept restarting its confirmation. | A large site's limit is 1.2 shares | 1.44, for 13% more moves |
| A lost site's rebuild took over four minutes. Its hot fragments of 7 to 14 MB went four per link and round. | A copy under 64 MiB counts proportionally on a link | The history starts a minute earlier, and all is done in three |

## Elections during a load

The first version chose a range's nodes again in every round. On ten nodes that shared four cores, elections moved leaders, which changed the counts, and two ranges were copied a second time.
The copies are now chosen once, and an election is undone by a leader transfer.

## Measured

One quiet run of `region` before and one after, with other changes between them, and a host that was 1.3 to 1.4 times slower in the second. So none of this is the change's own gain.

| | Before | After |
|---|---|---|
| Converged after | 40 s | 25 s |
| Last miss of the warm-up | 14 s | 5 s |
| Home read p99; the hot site was `r03`, which followed nothing before | 2.8 ms | 4.3 ms |
| Outage: the lost site's clients were served again after | 29 s | 10 s |

A later build converged after 15 s, with a home read p99 of 0.7 ms and `r02` as the hot site. Neither of the first two runs copied anything after the load. In the second, the hot site handed over the leadership of one index group at its peak, and it did not return.
