# A site's restart merged its region with the substitute's

- **Found by:** an attempt to reproduce moves without a lasting shift: payday at 300 operations/s on 3 × 2 nodes, with a 20 s
  pause of the clients, a site's restart and a node's 8 s pause.
- **Symptom:** 12 s after the restart, the displaced region was merged with a group of head office. Two minutes later both moved
  to the restarted site. The clients' pause moved nothing; the node's pause moved its copy within its site, as documented. No
  `relieve` move or move of an index showed in this one run.
- **Cause:** both groups had the same leader and clients for a moment. Only the allocator's own moves ended a group's quiet time,
  and an election had moved this leader.
- **Fix:** `GroupMerger` leaves out a group while the site that led it until a recent outage is available again.
- **Cost:** such a merge waits up to 5 minutes.
- **Test:** `SteadyLoadTest.restartOfASiteDoesNotMergeItsRegionWithTheSubstitutes`.
