# The first audit after a load or a restart builds all its blocks

- **Found by:** traced runs of payday. [The figures](../audits-on-cached-blocks.md#what-remains) are with the design of the blocks.
- **Symptom:** Beside saturating tellers, an audit that later takes 0.5 s took 19 to 74 s.
- **Cause:** Only scans build blocks, and a restart deletes them. The tellers leave queries little CPU time. Concurrent scans that hold different permits can also build the same block twice.
- **State:** Open. Building blocks in advance is speed work, and was not tried.
- **Test:** `BlockScanTest.firstScanAfterALoadFindsItsBlocks` counts the rows that the first scan builds. It does not show the duration.
