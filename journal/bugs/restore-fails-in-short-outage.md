# A short outage of the location reverts a long restore

- **Found by:** the tester of libraries, by reading, and then reproduced in the simulator.
- **Symptom:** A restore failed with 58030 and emptied the cluster.
- **Cause:** The job took every I/O error for permanent.
- **Fix:** Once it has imported files, it retries for 15 minutes without progress.
- **Test:** `ArchiveHealthTest.restoreOutlastsOutageOfItsLocation`.
