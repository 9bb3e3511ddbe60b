# A snapshot can hold part of an unapplied load

- **Found by:** The analysis of [loads as sorted files](loading-sorted-files.md).
- **Symptom:** After a crash, an export holds 300 of a commit's 310 rows, and the store has not applied that commit.
- **Cause:** A long run is durable before the applied index, and a short one is not. `Replicator.startSnapshot` does not wait for the replay.
  The receiver normally applies the entry next. If every log with it is lost first, `muro recover` keeps the long runs, since `PlanInstaller`
  deletes no version by its timestamp. The commit lies in the reported loss window.
- **State:** Open.
- **Test:** `RunIngesterTest.snapshotBeforeReplayHasAllRowsOfACommitOrNone` covers the crash, the export and the import. The Raft and recovery
  steps were read and not run. A fix above the store needs a test at its own layer instead.

| Option, not tried | Obstacle |
|---|---|
| Send no snapshot until the log's end at the restart is applied. | That end may be uncommitted, and its commit may need the follower that waits for the snapshot. |
| Sync the commit index before each ingestion, and send no snapshot below it. | The store's writer thread would have to wait for the Raft log. |
| A recovery deletes the versions above the copy's last commit timestamp. | Prepares resolve out of timestamp order, so an unapplied run can lie below it. |
