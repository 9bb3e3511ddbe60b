# Rows that several sites use: leases by key, and spikes by price

## The problem

On seven sites, the allocator missed a forced layout by 2.8 times for payee checks, 3.8 for a card switch and 4.2 for rotating spikes.

| Workload | Cause |
|---|---|
| All sites read payees, whose home site changes two a second. | The model let each commit revoke the whole lease. The engine excludes single keys. |
| One site updates a child table of every region. | No candidate placed a child table apart from its parent. |
| Spikes of 25 s rotate among three sites. | A timer of 40 s rejected them, whatever they cost. |

## Measured with `muro bench`

Seven sites of one node ran with the quick compiler, on four cores that they shared with a second cluster, on a busy machine. Every answer was right. The figures are mean response times in ms, one for each run.

| Scenario | `sequential` | `joint` | `expert` | Ratio | Target |
|---|---|---|---|---|---|
| `payee-check` | 24.9 | 9.1, 9.5, 8.9 | 8.8, 8.1, 8.6 | 1.03 to 1.17 | 1.25: met |
| `card-switch` | 37.1 | 8.3, 9.8, 7.2 | 9.2, 9.4, 8.6 | 0.84 to 1.05 | 1.25: met |
| `column-update` | Not run | 24.3, 25.3, 28.3 | 25.4, 24.4, 24.8 | 0.96 to 1.14 | |
| `rotating-spikes`, before 4685ef24 | Not run | 21.4, 24.9, 21.6 | 16.3, 15.8, 16.3 | 1.31 to 1.58 | 1.5: missed once |
| `rotating-spikes`, with it | Not run | 21.9, 21.8 | Those above | 1.34 to 1.39 | 1.5: met in two runs |

- In the spike run that missed, the best move without a copy was a read lease, in a window between two spikes. That ended the competition. `SpikePlanner` no longer grants leases.
- `column-update` needs a new cluster for each run. On the first one's cluster, two further runs took 96 and 101 ms: the back-off after a rewrite knows a table only by its name.
  One run took 34.6 ms beside a build on the same cores, and was stopped before its `expert` half.

## Measured again, after the thresholds were merged

Three such clusters of ae556c54c shared four cores, with seeds 1 to 3. My own tests and a build ran on those cores during all but the spikes. The two scenarios that missed then ran on two new clusters, with seeds 4 and 5, without that disturbance.
Every answer was right. `sequential` was not run.

| Scenario | `joint` | `expert` | Ratio | Target |
|---|---|---|---|---|
| `payee-check` | 11.3, 10.0, 9.8 | 11.1, 9.4, 9.7 | 1.01 to 1.06 | 1.25: met |
| `card-switch` | 10.1, 17.1, 13.9 | 9.8, 11.5, 13.8 | 1.03, **1.49**, 1.00 | 1.25: missed once |
| The same, undisturbed | 6.7, 6.6 | 6.6, 6.7 | 1.01, 0.99 | |
| `column-update` | **107.7**, 27.2, 41.4 | 26.4, 26.4, 26.6 | | 45 ms: missed once |
| The same, undisturbed | 23.5, 23.3 | 22.6, 22.6 | | |
| `rotating-spikes` | 21.6, 22.0, 22.4 | 15.7, 15.4, 15.5 | 1.38 to 1.44 | 1.5: met |

- The card switch that missed had its layout before the measurement, and the expert's median. Its p99 was 605 ms.
- The column update that missed began its rewrite only as the measurement did. Undisturbed, that takes about 65 of the 90 s before it. The design search now pauses for ten times a round's *elapsed* time, so busy cores delay it more than before.
  I suspect that, and did not confirm it.

### A workload that nothing was tuned for

Each of six sites reads and picks its own stock, reads the stock of a distant partner, and updates that partner's shipments, which are children of the stock rows. pgbench sent 56 requests a second per site, in one run on a shared machine.
The stored sums equalled the acknowledged updates; reads were not checked.

| Layout | Mean | Own read | Pick | Partner's read | Shipment |
|---|---|---|---|---|---|
| Regional | 55.9 ms | 2.4 | 39.0 | 82.2 | 116.1 |
| `joint`, after 90 s, six splits and twelve moves | 11.8 ms | 0.8 | 99.9 | 0.9 | 26.9 |
| Forced, as I had chosen it beforehand | 11.5 ms | 0.9 | 99.7 | 1.0 | 27.1 |

The allocator found that layout: a read lease on the stock at the partner, and the shipments led there. Picks pay for the lease, as `set_commit_limit` would prevent.

## Measured earlier, with pgbench

Seven sites of one node ran on two cores of a shared machine, under open-loop pgbench, which checks no answers. Each figure is the mean response time of one run. Those of 0.6.0 are from an earlier day.

| Workload | 0.6.0 | Now | Forced layout, now | Target |
|---|---|---|---|---|
| Payee checks | 26.5 ms | 8.1 ms | 7.5 ms | 1.25 times: met |
| Card switch | 35.4 ms | 6.8 ms | 6.5 ms | 1.25 times: met |
| Rotating spikes, six with a round every 2 s on the last 3 s | 60.6 ms | 25.6 ms | 14.1 ms | 1.5 times: missed |
| The same, nine with a round every second on the last 2 s | | 23.8 ms | | 1.5 times: missed |

The forced schedule knows each spike's start and has its copies already. Each second until a leader follows adds about 2.2 ms (computed), and the target leaves three.
Reports once a second, two of them as evidence, and the transfer take about that long, and the first three spikes also wait for their copies.

## Column groups

An update of one column locked the row in group 0, so a group at the writer's site gained nothing. A group of fixed-size columns now has its own locks and deltas, and `ColumnWriters` offers one to a site that alone updates those columns.
Such an update fell from 180 to 24 ms. `FOR UPDATE` must lock these groups too, which would be too costly for documents; hence the limit to fixed sizes. A read still needs group 0.

## Lookups at a site's copies

An adaptive snapshot reads at leaders, with one round trip for each round of lookups. A fixed snapshot can read the site's copies after two in all. `SiteCopyReads` measures one execution in 32, and chooses the cheaper for each plan.
In virtual time, the chain of `SiteCopyReadTest` fell from 256 to 126 ms. It was not run on a cluster, and the allocator creates no copy for it.

## Leases by key

`LeaseConflicts` counts the pairs of a sampled read and a sampled write that meet, plus one. That fraction scales the commits in the lease formula. Above about 65 written keys a second
the engine's list of 64 excluded keys overflows, so the fraction is 1.

- With that formula, a table of 2,000 tenants, each with its own site, was leased everywhere instead of being cut by tenant: 400 of them had a local leader, not over 1,900.
  Leases leave the commits remote, so the cut by origin is still tried first, by the old formula.
- Two sites that share a region's reads evenly now get leases. Before, nothing moved.
- Leases make a commit wait for the farthest holder. The objective is the mean, so it accepts that. `muro.set_commit_limit` lets a table refuse. It has no default, since any
  limit below 145 ms would forbid the payees' layout.
- A copy whose lease was revoked stays until it has cost as much as a new one. That keeps 200 MB through a minute of 150 commits a second. It does not keep a table of 2 MB:
  six copies make each commit wait for a distant majority, which costs more than the copy within seconds (computed).

## Spikes

`SpikePlanner` sums each site's forgone gain across its spikes, and buys a copy by ski rental. The first spike also pays for what the home site would lose if no other followed:
three seconds without its leader, and 15 minutes of a larger majority. The bound of six copies remains.

| `SpikeScoreTest`, by the best schedule with hindsight | Twice the home rate | Six times |
|---|---|---|
| Never moving | 1.7 | 3.5 to 3.9 |
| Three copies and the timer | 1.45 to 1.50 | 2.39 to 2.74 |
| By price | 1.13 to 1.23 | 1.32 to 1.44 |
| The same on the last 2 s once sites compete | 1.12 to 1.21 | 1.32 to 1.42 |
| On the newest report, and without the home site's followers once that pays | 1.12 to 1.21 | 1.29 to 1.47 |

The former mode `follow-spikes` scored 1.14 to 1.49 here, but it kept the timer, and so ignored spikes of 25 s. It is now part of `joint`.
This reverses [an earlier decision](bugs/rotating-spikes-add-copies.md) for three copies: a site's copy is now bounded by its price, and is made once.

| What failed | Fix |
|---|---|
| The history that a first stage left behind forgot the spikes, and dropped its home copy. | Parts inherit the competing sites. |
| With six copies, a seventh site with lasting demand never got the leader. | After 150 s it replaces the copy of the oldest spike. |
| Removed followers freed copies for every passing site. Counting them against the bound scored 1.6 with five guests. | They count only against a site's first spike. |
| After an outage, the returned site's backlog looked like a spike, and took the leaders of other regions. | For 15 s after a node fails or returns, no settled group is split by origin or follows a spike. Tested only in virtual time. |
| Without samples of a root table, its children looked like another site's, and were split from it. | The root then counts as used by the group's busiest site. |

A site counts as the busiest only by its rate less two standard errors. At a peak, one of its samples stands for hundreds of requests.
