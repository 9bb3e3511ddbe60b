# Spreading a site's load over its nodes

## Problem

On the `small` profile the tail of every teller class was queueing at the hot region's one leader, which used 1.48 of its
2 cores while its sibling was nearly idle. At 34,000 operations/s a site with 60% has at most four cores.

## Decisions

**Spread before the peak.** Reacting to the load would copy half a region while its node is saturated, within the 30 s
in which payday arrives. So the cap applies to a planned load: the present one, plus the largest surge that any one site
could cause with 60% of all requests. The first placement then copies each part once, to its own node. The price is
that every region is spread, and so has transactions across groups. `surge_share` turns it off.

**A cap, not a queueing term.** The unit costs are not calibrated, and the gateway's work on the same node is several
times the replicas'. A queueing term would look exact and not be. The cap only has to decide between one node and several.

**Cut at the shortest prefix that balances.** A deeper cut is taken only if it lowers the largest part by a sixth, so a
customer's rows stay together.

## What was tried

Synthetic traffic in virtual time, `AllocationSearchTest`.

| Rule | Result |
|---|---|
| Split above 1.4 shares of a node | At 7 sites the regions need 1.4 to 1.5 shares, so noise decided when each was split. Now 1.1 for a new group and 1.6 for a settled one. |
| Move a copy if it relieves its node by 25% | With four nodes per site, one of four parts never qualified on a node that also followed other groups. Now the relief must be half the moved load and 12% of the node's. |
| Move followers by the load that a failover would give them | It oscillated: 8 moves in 600 s of demand around 51/49, because the home site, and so the standby load, changed with it. Removed; the failover load now only picks the node of a new copy. |
| Move followers by the present load | It copied up to 360 MB over the wide area during the peak. |
| Move followers by the surge load just after a placement, and later only at three times the cap | No move during the peak at 6 × 4, 7 × 2 or 41 × 2 nodes. Kept. |

Spreading alone raised the first layout from 9 to 27 moves and from 1.5 to 1.7 GB at 7 sites, and from 43 to 136 moves
and from 79 to 102 s at 41 sites.

## Hint misses

A restarted node's misses were the only reads of a global index, and pulled it to that site. Ignoring all reads of such
indexes would be wrong once the hints no longer fit in memory. So they count after a site has made them for 60 s.

## Measured load

On separate two-core machines one node was saturated beside an idle one for ten minutes. The model gave its region 1.5 shares, below the
threshold of 1.6, and a saturated node completes, and so samples, little.

Measured utilization now lowers the caps of a whole site, by one factor. A factor per node would let a compaction decide between
two nodes. The factor decays over 30 minutes, so an audit does not split a region that then merges again.

With lower caps, moving followers by the surge load caused a dozen copies of 100 MB during the first requests. Followers now move only
by the load that a failover would give them, keyed by the leader's site: keyed by the clients' site, that rule had oscillated. They
wait while any client waits for a copy.

The hot site keeps its follower duty. At 41 sites it computes to 3% of the site's commits, and one of the copies is a neighbor's nearest.

## One leader until it saturates

Measurements reversed the first decision. On 2 × 2 cores a region in one group met the read target at 25,000 operations/s, and a halved one at 15,000: half
of its transfers had become two-phase commits, and mirrors already let the second node serve reads. The cap of a tenth of the cores, lowered further by
measured utilization, had halved every region, and it copied 600 to 800 MB while the nodes were saturated.

| Change | Reason or result |
|---|---|
| A leader is charged only for the reads that its mirrors cannot serve, against a cap of 0.8 cores | Payday needs about 0.45. At 7 × 2 nodes the first layout takes 9 moves instead of 27, and at 41 × 2 nodes 45 instead of 136. |
| The calibration factor is gone | It rose when *all* nodes of a site were busy, which no split can help. Now only a saturated leader beside an idle node counts. |
| The surge multiplies only the home site's requests | Multiplying all of them split quiet regions during another site's peak (37 moves), since one sample of the hot site then stood for 30 times too much. |
| A load puts its leader on the site's last node | Moving the followers off afterwards took 61 copies instead of 47. |
| Utilization is priced only at a site with more than its share of the requests | A load or the compiler also saturates a node, but is no reason to move leaders. |

## Large sites

With 25 samples a second, a region was cut into five to ten parts for 24 nodes, and 6 TB left up to 44.5 GB on a node against a mean of 18.

| Option for the cuts | Verdict |
|---|---|
| Each leader counts its requests and samples their keys | Needs a second sampler on the read path, and starts from nothing after each split or leader move. |
| A longer window at the global allocator | Two minutes for 125 samples per part (computed). |
| The site's agent reports 32 key quantiles per node from all its nodes' samples (chosen) | It is independent of the layout, and the points are ordinary samples for the search. The busiest leader falls from 3.5–6 times the mean to 1.44 in two minutes. |

Balancing bytes within each site is not enough: a central site follows up to six regions, 37 GB per node. So followers also change their site, the coldest per byte
first. The quota is a cap, not a price that rises with fullness, so a copy only moves from above its quota to below one and cannot return. A factor of 1.07 left 20.0 GB
after a lost site, and 1.06 leaves 19.9. At 25 MB/s per copy the same balancing lowered the fullest node by 1.3 GB a minute.

Half of a round with 5,000 groups went to read leases for groups whose 20 to 40 samples happened to contain no write. Such groups now ignore their few remote samples,
and a group whose leader's site sends 75% of its requests tries no other leader: 1.5 s became 0.75 s.

## What real runs corrected

| Observation | Correction |
|---|---|
| On 24 machines, the site's first node had 13 copies and saturated, while the others were half idle. All groups inherit the first group's nodes. | A load spreads the small followers. Following, lease holding and relaying count toward a node's share, and a node that is saturated alone gives up its work. |
| Crediting nodes that follow little with more leaders raised the busiest to 1.7 times the mean. | Only other work above the site's mean counts. The test then read 1.51 for a layout that other draws put at 1.46, and a threshold of 1.25 shares changed nothing. It now measures with four times the draws. |
| During a load, a busy node beside an idle one counted as a bottleneck, and its region was halved later. A few polls also counted as a peak. | Utilization is evidence only at a site with hundreds of requests a second. |
| On 48 one-core machines a region was loaded through one leader. A cut needs two size samples per node from a completed table, which had about 40. | A leader takes eight samples per node of its site, and eight parts suffice for a first cut. |
| When requests had then split it into 75 groups, two nodes followed about 50 of them each. One part was too light for the smallest relief that moved a follower. | Such followers are balanced relative to their site's mean. In virtual time, 3 × 24 nodes then settle 39 s after the first request, with at most four copies of a region on a node. |
