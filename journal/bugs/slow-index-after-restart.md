# An index build waited for a rewrite that a restart had resumed

- **Found by:** `muro check`, and the tester who checked recorded histories.
- **Symptom:** All nodes were killed during a rewrite of 100 MB. `CREATE INDEX` on that table then took 31 to 53 s instead of 11 s.
  A second layout change took 57 s, of which it waited 45 s.
- **Cause:** A table has one rewrite at a time, and an operator's rewrite outlasts its session.
- **Fix:** No result depends on a layout, so a resumed layout change is undone for an index build, and starts again afterwards
  (`PostponedRewrites`). A complete new layout replaces it once that has switched. Other changes of the table still wait, since
  their order matters. Running both jobs would need several shadows per table. Undoing a new path phase by phase took 3 to 4 s, so its shadows are
  dropped in one step.
- **Result:** On four cores of a loaded machine, six builds took 15 to 26 s, and one without a restart 16 s. So a build can still exceed 20 s there.
- **Still open:** Two more builds, on three cores, took 18 and 24 s. Postponing the rewrite took under 1 s of that, waiting for older transactions 4 s,
  and the backfill 12 and 18 s. In the second, 26 batches ran one at a time, each followed by a pause of a quarter of its duration. Equal batches took
  0.1 to 1.8 s, probably because they wait for the transfers' locks. A batch ends at 4 MiB of whole rows, though it writes 10 kB.
  Larger batches were not tried; they would lock more rows against writers.
- **A later regression** made rewrites take up to 113 s. Each batch was charged its whole duration, lock waits and round trips included, against the 0.05 cores of jobs.
  Under a backlog, every batch of the copy and of both checksums thus paused for up to 2 s. A batch is now charged at most 50 ms, and a client's rewrite gets 0.35 cores.
  In one run of `muro check` on four cores, the slowest rewrite then took 59 s, across a restart. Such a rewrite of 225,000 rows costs 24 core-seconds over three copies with the quick compiler, and takes 17 s on idle cores.
- **A log line per batch** on four saturated cores showed a steady pace, without a lost wake-up or a chain of retries. A batch of 4,096 rows took 0.1 to 1.4 s, and paused for 92 to 172 ms.
  A change of slices makes four passes: the copy, two checksums and the trim. One of about 200,000 rows spent 45 s in the first three and 24 s in the last.
- **Cost:** The postponed job copies its rows again, once.
- **Test:** `QueuedIndexBuildTest`. For the open part, `TableBackfillTest.indexOfANarrowColumnIsBatchedByTheBytesThatItWrites` counts the batches; it does not show their duration.
