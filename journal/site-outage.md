# Following the clients through a site outage

## Problem

The first run of `muro bench outage` (five sites, `demo` profile, the hot site paused) served the other sites again
after 1.70 s. But the displaced customers had home reads only after 12 s, and never got them back in the 20 s after the
site's return. All figures here are single runs on a shared machine with a load average of 20 to 70.

The logs showed three causes. The election went to the farther follower. The allocator corrected that after 9 s, because
the move counted as a reversal of the initial layout. And the return was subject to the 40 s confirmation that protects
against spikes.

## Options

| Change | Result |
|---|---|
| The leader names its nearest voter as successor, which campaigns 150 ms before the others | Home reads after 2–3 s instead of 12 s, without any move |
| Ignore a lost site's samples, forget the last move, start a round when a node turns suspect | Matters only if the election picks another site: the leader is right within 6 s of suspicion in the synthetic test |
| Judge a returning site by 3 s of samples and 2 s of confirmation | The leader is back 7 s after the clients |
| Replace the lost copy under the payback test | With `hq` lost, its substitute commits in 52 ms instead of 40 until that copy is made: 35 s after the fault |
| The same without the copy's price, which repair pays anyway | 8 s. The cost: the return needs a copy too, and takes 3 s longer |
| No 150 ms grace for requests to a leader that is both deposed and silent | Other sites served again after 1.54–1.82 s in four runs; before, 1.51–2.15 s in eight. Too few runs to separate it from noise |

I did not give each follower a timeout that grows with its own round trip to the leader. The differences, 5 to 15 ms, are
below a tick. The leader knows all round trips, so it can simply choose.

## Mistakes

- At first the short confirmation applied to every decision that favored a returned site. The window then holds both
  the substitute's and the site's samples, and the allocator split a sliver off the region. It also took an index's read
  leases away, because only the restarted node had hint misses. Now only a leader's return is quick, and nothing is
  split during an outage. The index can still move under the ordinary rules, if its leader site has no record of being
  right; that happened once more and is open.
- With a 20% margin the lost copy was never replaced: 12 ms on each commit is about 15% of such a group's score. It is
  10% now.
- The benchmark's test for home latency, 15 ms above the baseline, fails on a saturated machine even without a fault. A
  run with 14 nodes and 3,000 operations/s at a load average of 59 showed only that the other sites were served again
  after 1.75 s, and that the substitute became the leader without a move.

## Balances first

Ordering the key spaces within one snapshot gains nothing, since a copy votes only when it is whole. Splitting the hot
key spaces off first would work, but turns every transfer into a commit across two groups, and groups cannot merge. So
repair only orders whole groups, by bytes per commit.

## Stale reads after a restart

Three things were missing. The store has no log of its own and Raft did not store its commit index, so a replica that
restarted alone stayed at its last flush. Closed timestamps lived only in memory. So did the hints.

A local file of closed timestamps would need its own syncs, and would have to agree with the store. The log already gets
an entry twice a second for the ceiling, so the checkpoint travels in that entry, and the commit index in each entry's
record. The checkpoint's proof of age reaches 5 s back: groups stop at slightly different times, and a snapshot needs one
timestamp that all of them have both closed and proven.

Stored hints would cover only what the node had happened to load. Deriving them from the site's rows covers exactly what
the site can serve, and needs no state. A stale read whose index has no reachable copy starts that scan after 250 ms.

## Balances first, with merges

Once groups could merge, the objection above was gone. Repair now splits off the key spaces with the fewest requests
per byte, rebuilds the rest, then the history, and merges the two. In the synthetic test the first part is 2% of the bytes.

## Does overload hide demand?

The guess was that a site does not recover because only completed operations are sampled. One run: five nodes, 3,000
operations/s with 60% at one site, on a machine with a load average near 45. After the site's return its read connections were all
busy with wide-area trips, and the allocator saw 1,129 requests/s from a site that offered 1,800 operations/s. So
demand is hidden, but it does not matter: 97% of what it saw came from that site, and the leader moved. What mattered was the
delay, about 9 s, in which the clients built a queue of 5 s. The first return now needs no confirmation beyond its 3 s of samples.

After all nodes were killed and restarted in the same setting, no move was needed or made. The clients took about 50 s to
drain their queues through cold JVMs. Both runs are too small and too noisy to say anything about 10,200 operations/s.
