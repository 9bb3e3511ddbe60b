# An emptied log directory goes unnoticed

- **Found by:** the tester of the recovery fixes.
- **Symptom:** All files in `log/` were lost on two nodes while the third lagged. The cluster served 100 of 200 rows, without an
  error or a quarantine. Release 0.3.0 does the same.
- **Cause:** By reading: the file that names the newest segment lies in `log/` too, and a node accepts an empty log beside a store
  with replicas.
- **State:** Open; no fix attempted.
- **Test:** None. One attempt in the simulator, which emptied two nodes' log disks, left the group blocked as promised.
