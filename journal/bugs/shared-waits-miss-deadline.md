# 57P03 for the catalog arrived after up to 8.6 s

- **Found by:** `muro check`, seeds 63 and 811, with sampled stacks of the late sessions.
- **Symptom:** While the system group had no leader, a statement that had waited 3.4 s for a group was refused about 3 s later.
- **Cause:** It went on to wait for the catalog lease. Sessions share that request, so it has a deadline of its own. So have table leases,
  another session's fetch of a catalog version, and sequence blocks.
- **Fix:** All these waits go through `KvClient.applyDeadline`, which ends them at the statement's own deadline if the system group has an outage.
- **Test:** `SharedWaitDeadlineTest`.
