# An index build waits for a rewrite that a restart has resumed (open)

- **Found by:** `muro check`, and the tester who checked recorded histories.
- **Symptom:** All nodes were killed during a rewrite of 100 MB. `CREATE INDEX` on that table then took 31 to 53 s instead of 11 s,
  which exceeds the client timeout of `muro check`.
- **Cause:** A table has one rewrite at a time, and an operator's rewrite outlasts its session. In a run of 41 s on four cores, the logs
  show 30 s of waiting for the resumed rewrite, and 11 s for the build itself. The restart does not slow the build.
- **Not fixed:** Cancelling the first rewrite would break the promise that it continues. Running both needs several shadows per table.
- **Test:** `QueuedIndexBuildTest`, an expected failure.
