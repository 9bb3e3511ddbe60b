# One search over rows, columns, copies and plans

## Problem

The first allocator placed whole row ranges for the tellers. A region with documents moved only when all its bytes had
paid back, audits did not count, and nothing said how far its layouts were from the best.

## Structure

One objective, two cadences. Placement is cheap and must react in seconds. Planning takes milliseconds per query and
layout, so it runs at most every 10 s and hands the placement search a price: the score per byte that a copy of each
table gains at a query's site. That price is the difference between all and none of the copies, so acting on it does not
change it. Replanning inside every step of the descent was rejected by arithmetic: hundreds of neighbors per group.

Slices for shifts are a cap, not a gain. By my estimate, at one relocation per region and day, the saving would pay for
the rewrite only after about a day, and the first slicing takes minutes, so it can't wait for the shift either.

## Against the optimum

`SearchOptimalityTest`: four sites, two row ranges with hot and cold columns, one join; 80 placements per fragment and
128 plans. Score by the exhaustive optimum, without the storm-control margins.

| Search | Problems | Mean | Worst |
|---|---|---|---|
| Cuts by dominant origin, whole-group placement, copies for queried key spaces | 30 | 1.019 | 1.229 |
| Also price each busy value of the first key column by itself, and give read leases to the hot key spaces only | 100 | 1.004 | 1.074 |
| Also place the cold key spaces separately, and rank leaders by their distance to the lease holders | 100 | 1.0005 | 1.014 |
| The same with the margins that production uses | 100 | 1.018 | 1.225 |
| Nested genetic algorithm, 60 × 60 outside and 16 × 12 inside | 100 | 1.013 | 1.251 |

I had expected the descent to be the weak part. It was the cuts: two ranges with 50 to 70% of their requests from
different sites were both "shared", and stayed together. The margins cost more than the search's errors; they are the
price of not oscillating. My guess for the genetic algorithm's worst cases is that two fragments gain from sharing a group
only when both genes are equal, which a single mutation destroys.

## Shifts against spikes

A 40 s confirmation rejects spikes and makes a lasting shift slow. But in a spike the home site's requests continue, and
in a shift they stop. With that test the leader follows to a site with a copy within 6 s of virtual time, and a spike at
the same site moves nothing. The new site must have a quarter of the old rate, or a late report from the home site would
hand the leader to whichever site sent the next remote read.

## Mistakes

- A first stage was considered only if the whole move's payback was over 30 s away. After the confirmation time it no
  longer was, and 1.7 GB moved in 69 s. The test is now on payback plus copying time.
- Leaving the site of the bulk load counted as a decision, so a later shift to head office was a "reversal".
- The new slice began at the newest sampled row. On a real cluster that row was old, and the rewrite wrote 829 MB for
  1.15 million rows. The bound now comes from the value that a recorded insert wrote.
- That rewrite took 374 s on a saturated machine, and first stages were disabled meanwhile, so the shift copied 207% of a
  region. A second rewrite then started during a move and aborted it. Stages now continue, and a rewrite waits.
- A settled group was searched every 2 s. Searching it every 10 s leaves 52 ms of CPU per round at 41 sites, and 153 ms at most.
- Under 2,000 updates/s the read leases stayed for about 10 s, because the 10 s window and the reversal rule applied to
  a move that costs nothing. The updates queued, and the mean response was 324 ms against 70 ms without leases. Revoking
  now looks at the last 3 s, and only the next grant backs off.
- The pause after a planning round grows with its duration, up to 60 s. On a saturated machine the rewrite's
  confirmation then outlasted the payback of the history's move, which blocked it. A rewrite that has paid back is now
  checked every 10 s.
- The price of a query site's copies ignored that one site would apply every region's writes. That is now capped.

## A cut that pays only with its placement

No run had shown a gain of `joint` over `sequential`, because the bank's best fragmentation does not depend on the placement. It does for a table that all sites read
while they update one of its columns. Cutting that column off only adds a seek, and read leases on whole rows are always revoked. The design search now asks the
placement search for each part's best score, and the placement search can leave a group's written key spaces behind.

On a running cluster the first version oscillated: the merger returned the small written part to the copies of its rows every 16 s. Its updates also took one round trip
more than predicted, since they read group 0 first. Both are now accounted for.

## Tenants

2,000 tenants get one or two samples each per window, so no cut of their order is significant, and 20% of their reads stayed local. A map from value to site in the key
would need a rewrite and a lookup. Groups can already own many spans, so the search instead remembers each value's site across windows. It cuts once 97% of the samples
have a known value, which estimates the share of the traffic that it places correctly: 98% local in 1,566 fragments and five groups.

## Documents

An unread document of 1.9 KB stayed in its rows: each read saved 11 µs, and each insert paid 30 µs for another part. The missing term was the cache, which holds whole
parts. With memory priced, it is separated 80 s after the previous rewrite. A single busy node, such as the one that runs audits, had also suspended all such rewrites.

## A shift during a rewrite

Five nodes on three saturated cores, regions of 347 MB, 1,000 operations/s. The load separated all three document columns. The slicing of the history began 105 s after the first request,
and had not ended 200 s later. A shift in that time moved nothing in 125 s. By the code, the whole region was predicted to move within 30 s, so no first stage was considered, and
a copy of that size waits for the rewrite. Such a move now starts with a first stage; only a test in virtual time has checked that.

A first stage for every move of over 256 MiB failed an existing test: after the first placement, a region's history stayed in a group of its own.

The index on the history was 0.8% of the region, and its narrow columns 1.3%. A transfer writes that index and the keys of all rows, so a single copy of what it needs is already near the target of 2%.

## All scenarios with audits

This attempt failed as a comparison. One five-node cluster per mode ran side by side on the same three cores, with the quick compiler only, and went through the scenarios in turn for 30 to 150 s each:
`--customers 4000 --accounts 10000 --history-rows 60000 --document-bytes 2800 --ids scattered --rate 100 --update-rate 40`. `static` had its documents separated by `ALTER TABLE`.
I expected equal noise for all modes. But the cores were saturated, tests shared them up to `reference`, and leaders changed their sites without any move. Every answer was right.

| Mean response in ms (objective) | `static` | `sequential` | `joint` | Missed, % |
|---|---|---|---|---|
| `steady`, during the first placement | 28 | 381 (7.35) | 542 (10.33) | 0, 0, 0 |
| `payday` | 20 | 26 (1.26) | 39 (1.51) | 0, 0, 0 |
| `spikes` | 101 | 55 (0.72) | 54 (0.73) | 0, 0, 0 |
| `reference` | 650 | 148 (0.63) | 275 (0.74) | 0, 0, 0 |
| `hot-keys` | 79 | 101 (1.18) | 99 (1.15) | 0, 0, 0 |
| `burst` | 1,410 | 1,461 (1.02) | 1,030 (0.90) | 4.6, 3.8, 1.8 |
| `month-end` | 659 | 2,222 (2.24) | 1,565 (1.70) | 0, 13.2, 9.1 |
| `outage` | 546 | 1,070 (1.50) | 1,336 (1.81) | 0, 2.8, 5.0 |
| `shift` | 119 | 551 (2.84) | 290 (1.74) | 0, 0.7, 0 |

`joint` moved no region in `payday` or `spikes`, so 0.73 to 1.51 is probably the noise. A repetition needs a new cluster per run, and idle cores.

## A cut, its copies and their plans as one move

The fragmentation search priced queries under the present copies, and the copy search priced copies under the present fragmentation. So neither found a move whose halves pay only together:
a site reads some columns of a table whose other columns are updated too often for it to follow. The copy is refused for the writes, and the cut only adds a seek.

`QueryCopies` now prices every candidate for column groups and slices with its best copies at the query sites, their upkeep and the plans that use them. With `PartPlacements`, a candidate's score
therefore includes all four decisions. The moves still run one after the other, and each must pay by itself once the previous one is done; that keeps one set of rules against oscillation.

| Mistake | Correction |
|---|---|
| After the cut, the placement search made the query site the second follower of the *whole* group, counter included. That is free by the model, and evades the cap on a site's applied writes. | If most of a group's commits write nothing that queries read, only a part may go to a new query site. |
| The merger returned a small written part to the copies of its rows. | It stays apart while those have a copy for queries that it lacks. |
| The candidate that merges the column groups again inherited the copy, and so looked free. | Copies of only some parts of a table are priced as new ones. |
| My first test found no gain. Its documents were all equal, and the planner rightly expected them to compress. | |

A running cluster found two more. A single `sum` of the counter at another site vetoed the cut for eleven minutes; now only the copying site's queries count.
And the copy never followed the cut, since its gain was under 2% of a score that the counter's commits dominated; the margin is now that of the copied part.

That run had four nodes on four busy cores, 420 updates/s and 900 reads/s at `hq`, and three clients at `r03` that each read 100,000 rows of 200 bytes in a loop.

| `alpha` | Result |
|---|---|
| 0.5, with 1,200 reads/s | No move in 195 s. By the model the cut costs about 50 a second, and the copy gains under 20. |
| 0.01 | The cut after 60 s. After the second correction and a restart, the split after 38 s and the copy after 53 s. A query then took 2.1 s instead of 6.6. The sum of the counters stayed exact. |

The planner predicted 0.42 s for that query, so it undervalues such a copy about tenfold while queries are paced. Feeding measured times back is the next step.
I did not isolate the cost to the updates: they took 42 to 48 ms afterwards, beside a test run, and 35 to 38 ms in the earlier runs.

It gains nothing in the bank. The audits aggregate where the rows are, and every transfer writes the columns that they read.

I also considered a compound of a cut and a shift: rewrite a table because a region's move is too expensive. It loses by arithmetic. A rewrite costs about 70 µs for each row of *all* regions, and
two copies of a row of 3 KB cost 260 µs for one region. Beyond three regions, copying the region whole is cheaper. So slices for shifts remain a cap that is applied in advance.

## Slicing read every document

The first slicing writes only the key-only fragment, but its copy and both checksums read whole rows: three times 1.75 GB for 47 MB of output, across the wide area where the documents lay elsewhere.
`SliceChange` reads only column group 0, and whole rows only above the new bound. 600,000 rows on five nodes that shared four cores:

| Version | Time | Documents |
|---|---|---|
| Whole rows | The copy was at 80% after 160 s, when I stopped it | Those of three regions at other sites |
| Group 0 | 25 s, with both checksums | With their rows |

So the two runs differ in more than the change. The trim must still read whole rows, since it deletes the entries of the groups that a row lacks.

## The shift, once more

With the slices in place before the shift, reads had home latency after 34 s and transfers after 35 s, instead of 108 s. One first stage of 19.5 MB went to two new sites: 9.7% of the region's 375 MB.

The benchmark printed 0.0%, because a move reports its bytes when it ends, and this one was still making its third copy. It now counts all bytes of the moves that had started.

The target of 2% is below the floor for these rows. A transfer checks the key-only fragment and writes the index, which were 9.4 and 3.3 MB, or 3.4% for a single copy, and home latency needs a second copy at the nearest site.
Both would have to be sliced too. The index could be, since it contains the slice column; but the uniqueness of a key without that column needs all old keys, or a filter of them.

A run of `sequential` on the same cluster afterwards was invalid, and looked better than `joint`: it inherited the split of the first stage, and the previous run's samples.
