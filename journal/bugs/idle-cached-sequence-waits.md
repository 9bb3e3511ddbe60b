# A cached sequence waits for another site after an idle time (open)

- **Found by:** the comparison of the manual with the promise that a cached sequence costs no wide-area trip.
- **Cause:** a block is usable for 10 s after a read of its counter, [so that `setval` can revoke it](setval-outcome.md). A node renews that only while it uses the sequence.
- **Fix:** not attempted. Renewing idle blocks would make every node poll every sequence that it has ever used.
- **Test:** `SequenceChangeTest.cachedValueAfterAnIdleTimeNeedsNoOtherSite`.
