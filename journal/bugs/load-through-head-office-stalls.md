# A load through the head office was abandoned (not reproduced)

- **Found by:** [a run on 41 sites](../payday-on-41-sites.md#loading-24-million-rows), at 13,000 accounts/s.
- **Tried:** `--load-at-head-office` with 1 million scattered accounts on three sites, and 3 million postings on five, on four cores. Not on 41 sites.
- **Result:** Both ended, at a steady 16,000 accounts/s and at 55,000 postings/s.
- **Fix and test:** None.
