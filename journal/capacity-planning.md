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

The curve is a power function through the nearest measured level. A period counts only if the work was steady before and after it, since the sample window lags the utilization.
The median of five periods omits compilation and single audits.

A saturated leader uses the site's present ratio of measured to modelled work instead, because it needs no extension. It moves a whole group only, so that no commit gains a phase.

The allocator leaves the standby only before an announced peak. A successor has no samples and cold code, which I judged worse than its work on a standby that has yet to be needed. That was not measured.

## Measuring moves

Each sample carries its duration. `MoveEvaluator` compares the mean of the operations on a group before a move and from 3 s after it. It undoes a move only if 85% of the operations come from the same sites,
the rise exceeds 25% by three standard errors twice, and the model predicted a fall. The end of a spike or a busy moment would otherwise undo right moves.
A held group could not follow an outage, so an undone move forbids only its own leader site and leases.

## What remains

- The curves are not stored, and placements are still priced with constant unit costs. The queue at a busy node and the standby's capacity are predicted, but move nothing.
- Few thresholds became prices: the size of a group, the confirmation of spikes, and the commit rate that forbids leases.
- An audit's gateway is the node that its client chose, also at a hot site.
