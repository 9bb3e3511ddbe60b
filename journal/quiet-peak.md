# Keeping the allocator and the audits away from a peak

## The problem

With 2 billion postings, `hq-1` was the audits' gateway, the allocator and the hot site's standby at once, and 76% busy. Every commit of the peak waits for that node.
On `deep`, three leader moves began in the worst second of a run, and the allocator cut a group in each of three overloaded runs.
At a sixteenth of `deep` on four shared cores, it handed over the system group only after the peak was reached, and then copied the hot region's 133 MB during the overload.
The causes below are from the code, and their fixes were tested in virtual time.

| Cause | Change |
|---|---|
| A leader counted as saturated by all its Java threads. Ten seconds of an audit or a cache load beside an idle node cut its region for 30 minutes. | Only threads that serve requests count. |
| Refused requests multiply the sampled load by up to four, so an overloaded site looked as if it needed a cut. | A cut needs a node that is not saturated to take the part. |
| The cut came first, and the copy up to a minute later. Meanwhile one node ran all commits, half of them in two phases. | The cut waits until the copy has paid back, and the copy follows at once. |
| Relief waited for 65% utilization, smoothed twice over 4 s. That lag put its moves at the end of a ramp of 12 s. | It starts where interference gets a price, at 50%, and the second smoothing is gone. |
| The allocator left the standby only for an announced peak. | It leaves for a measured one too. Its memory now stores which site loaded each group, so that a successor keeps regions whole. |
| Audits chose copies by their present load, and a standby is only moderately busy. | Queries assume a load of at least 40% at a site with a peak, measured or announced, and at its standby. |

## The price of a copy at the peak

The gain is the M/M/1 queue of both nodes before and after. The price is the copy's CPU time times the queues' derivative. The CPU time is 13 ns per byte at each end:
on 41 machines, moves took 12,000 core-seconds for 447 GB, with the compaction and cache loads that followed.
In virtual time, a leader at 90% beside a node at 35% gives up half of 350 MB within a minute, and half of 3.2 GB only after more than 150 s.

I considered letting that price alone decide on cuts. For a leader at 98% beside a mirror at 51% it predicts a gain (computed), but a halved region has measured 15,000 operations/s against 25,000.
The model's two-phase commit is too cheap, so the other node must still be under 40% busy.

## What it costs

On three sites, audits at a peak have one site instead of two. They return to the standby once that site is 25% busy with other work. An audit's gateway is still the node that its client chose.
