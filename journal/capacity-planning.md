# Predicting a site's capacity, and measuring each move

## The problem

No measurement corrected the cost model. It put payday's hot leader at 57% of its cap when the node used 95% of its cores, and `announce_peak` accepted 2,000,000 operations/s for one node.
With 2 billion postings, one node led both groups of the hot region at 98% while its sibling was at 51%. `realized_gain` applied the same formulas again, so it could not show a wrong one.

## Capacity

| Option | Verdict |
|---|---|
| Fit a cost per read and per commit, and extend it linearly | Not built. A read costs 84 to 134 µs at 3,000 a second and 14 to 25 µs at saturation, because wake-ups and batches are shared. A quiet day would predict a fifth of the capacity. |
| Scale the unit costs of placements by the measured ratio | Not built, for the same reason: every quiet site would look overloaded at its peak, and its region would be cut into two-phase commits. |
| A curve per node from modelled work to measured utilization | Chosen. The model supplies the mix and the roles, and the measurement supplies speed, misses and batching. |

I first took a power of the work, with a fitted exponent. But the exponent fell from 0.66 to 0.37 as the node filled, so it put the capacity too low. The cost per request instead falls linearly
with the utilization u, as 1 + r × (1 − u): only a request that finds the node idle pays for waking it. The first default r, 2.5, was from the first table's last two points.

pgbench sent 30 point reads per 4 updates to 100,000 rows on one node, with the quick compiler, on a shared machine. Each row is one run of 50 s. The capacity is that of a closed loop, before and after.
The last column is computed from the same measurements with r = 2.5, and was not run.

| Node | Measured capacity | Rate; utilization | Power function | Cost of waking |
|---|---|---|---|---|
| One core | 29,600; 32,800 | 1,480; 0.18 | 26,300 | 25,100 |
| | | 5,920; 0.45 | 19,500 | 31,200 |
| | | 14,780; 0.76 | 23,200 | 31,100 |
| Two cores | 60,300; 91,300, with pgbench on one core | 3,020; 0.24 | 32,500 | 36,500 |
| | | 12,060; 0.41 | 84,600 | 72,800 |
| | | 30,150; 0.57 | 120,500 | 109,700 |

So the target of 20% is met from 45% utilization on the node that r was fitted to, and about met from 41% on the other. From a twentieth of the capacity, the prediction is 20 to 60% too low,
because timers and compilation count as requests. Sites of several nodes and a lost site were tested only in virtual time.

### With the bank

Three sites ran `muro bench payday` and then `muro bench capacity`, with 60,000 accounts and 4 million postings, once for each shape. The nodes had their own cores, but the client shared four with other clusters, on a busy machine.
The prediction is that of `show_headroom()` at the end of payday and at the start of the second run. The measured rate is the hot site's highest in 5 s.

| Nodes of a site | Bound of r | Payday's rate; utilization | Predicted | Measured | Within 20% |
|---|---|---|---|---|---|
| One of two cores | 5 | 12,000; 0.7 | 35,000 to 38,000; earlier in payday 25,000 | 24,000 | No |
| Two of one core | 5 | 12,000; 0.95 | 19,000 to 23,000; earlier 13,000 | 18,700 | Mostly |
| Two of two cores | 1.5 | 20,400; 0.65 | 41,000 to 45,000; earlier 29,000 | Over 31,000, which saturated the client | Unknown |

The first row is why r is now at most 1.5: a node's constant work looks like a high r. With 1.5, that row's point gives 25,000, and the points of the first table at 41 to 76% give from 27% too little to 15% too much (computed).
The first two shapes were not run again.

On 41 sites, a site at 500 operations/s got a capacity of 4,000, and then served 20,400. Timers and reports were most of its measured time. So a period with less than 0.05 modelled cores is now ignored, and the model's figure applies.
That change was tested only in virtual time.

### The busiest loop, and quiet nodes

I logged each period's modelled work and measured time on three sites with the optimizing compiler, 60,000 accounts and 4 million postings, on a shared machine. The hot node had its own cores. The other two nodes, the emulator and the generator shared two.

| Finding | Change |
|---|---|
| On two cores, the sessions took 0.8 cores and the node loop 0.4. So one thread is full at about 70% utilization, which explains the earlier 45% too much. | A node's utilization is that of its cores or of its busiest thread, whichever is higher. The modelled work is likewise the highest of three: all cores, the node loop, and a session loop per two cores. |
| At 760 operations/s, one cost 330 µs; at 13,500/s, 85 µs. No r fits both, and a node's constant work varies with the cluster. | Periods under 0.05 modelled cores *per core* are ignored. Such a node counts as the median measured one, or else as 1.2 times the model. That factor was chosen from the three shapes below. |
| After a restart on one core instead of two, the prediction stayed at 37,000 for a capacity of 13,000. | The stored curves have their core count. |
| A quiet site's prediction came from its followers' curves, which were those of quiet nodes too. | The second change covers that. |

I also tried a power of the utilization on these and the earlier points, by hand. An exponent of 1.8 fits about as well as r = 1.5, and is as wrong for a quiet node with constant work.

| Nodes of a site | Measured capacity | Predicted at even load | At the peak | How |
|---|---|---|---|---|
| One of one core | 13,000 | 11,800 to 12,900 | 12,100 to 13,500, from 6,000/s on | One run of `capacity`, polled every 5 s. The node had been at that peak once before. With cold code, it predicted 6,800 for 10 s. |
| The same, at the standby after the site was killed | 9,800 before the first misses; 12,800 in the best 5 s | 12,600 to 13,000 | | One run. The standby's compiler took 0.08 cores. |
| Two of one core | Not reached: the generator fell behind at 11,000 to 14,000, with the nodes 77 and 65% busy. It was 18,700 earlier. | 22,100 to 23,600 | 14,100 to 19,600 | One run |
| One of two cores | Not reached: the generator fell behind at 17,000. It was 24,000 earlier. | 19,800 | About 23,000 | Computed from one run's points and thread times |
| Two of two cores, `deep` | 34,000 on that day's build, and 40,000 earlier | About 39,000 | Not asked | Computed from the model's work per operation |

**So 20% is shown by measurement for one shape only.** With its site lost, it is 0 to 33% too high. The others are within 26% of capacities from other runs, and the default factor was chosen with the first shape, the last and that of two cores.
Four cores cannot saturate a larger site beside its followers and its generator. The prediction varies by a third once the rate nears the capacity, since the sampled rate lags.
It is 0 or far too low for about 15 s while cold code saturates a node that does not report itself as cold.

### Audits

Not changed. Beside the tellers they took 8 to 18 times their prediction. From the code, the model gives a busy node of two cores at least 0.4 cores, and 0.8 at payday's load, whereas the background budget leaves it 0.35.
That explains a factor of two. Column blocks are also priced as cached, and restarts for slow nodes not at all. A change would alter the choice of plans, and I had no cluster of that size to check it on.

### Fitting

A period counts only if the work was steady before and after it, since the sample window lags the utilization.
The median of five periods omits compilation and single audits.

A saturated leader uses the site's present ratio of measured to modelled work instead, because it needs no extension. It moves a whole group only, so that no commit gains a phase.

Since 142a9b43, placements are priced with the median node's cost at saturation, which the curves give without the cost of waking. New copies prefer the faster nodes, and work at a standby is priced at the utilization that it would have after a takeover.
The curves are stored with the allocator's memory. All of this was tested only in virtual time.

## Measuring moves

Each sample carries its duration. `MoveEvaluator` compares the mean of the operations on a group before a move and from 3 s after it. It undoes a move only if 85% of the operations come from the same sites,
the rise exceeds 25% by three standard errors twice, and the model predicted a fall. The end of a spike or a busy moment would otherwise undo right moves.
A held group could not follow an outage, so an undone move forbids only its own leader site and leases.

On a running cluster the first version recorded no latency at all: the filter of hint misses rebuilt each sample without it, and the search's tests bypass that filter. `AllocatorNodeTest` now checks it end to end.

## What remains

- The prediction varies by half within one payday, as the first steady periods replace those of the warm-up.
- [The thresholds](allocator-thresholds.md) have their own entry.
- An audit's gateway is the node that its client chose, also at a hot site.
