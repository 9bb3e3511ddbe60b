# A continuous archive has a gap after an outage of the system group (partly fixed)

- **Found by:** reading, and then reproduced in the simulator.
- **Symptom:** The system group has no leader for two minutes while all nodes are reachable. The job then takes a new snapshot, and the times in between cannot be restored.
- **Cause:** The job's open snapshot pins its versions. A failed round stored its error in the system group. That write failed too, which ended the attempt and closed the snapshot.
- **Fix:** The attempt continues if the error cannot be stored.
- **Still open** if the job's node restarts during that outage. An unreachable node's pins last 30 minutes, but a restarted one is reachable, and cannot read its job's checkpoint.
  A fix must store the pin outside the system group, or stop all collection while that group has no leader.
- **Test:** `ArchiveOutageTest`, whose case with a restart is an expected failure.
