# A node spun for 7 s at its first traffic (not reproduced)

- **Found by:** [a run on 41 sites](../payday-on-41-sites.md), once. The suspected cache table has since been replaced.
- **Tried:** Only the first traffic of fresh local clusters of three and five nodes. They have no real-time threads, which the suspected cause needs.
- **Result:** No node was seen to stop, which says little about that cause.
- **Fix and test:** None.
