# A cached sequence waited for another site after an idle time

- **Found by:** the comparison of the manual with the promise that a cached sequence costs no wide-area trip.
- **Cause:** a block is usable for 10 s after a read of its counter, [so that `setval` can revoke it](setval-outcome.md). A node renewed that only while it used the sequence.
- **Fix:** every 5 s, a node reads the counters of all its idle blocks, in one request per group. Dropped sequences are left out.
  That alone left the trip, since the catalog lease had lapsed too. The poll of the catalog that each node already made now renews it.
- **Cost:** that request, from each node that has a block.
- **Test:** `SequenceChangeTest.cachedValueAfterAnIdleTimeNeedsNoOtherSite`.
