# A group without a leader makes the log grow without bound

- **Found by:** reading the code.
- **Symptom:** One group lost its majority with an entry in flight, and another group on the same node went on writing. In a simulation
  with a limit of 12 segments, the node kept 101 log files.
- **Cause:** All groups share the log. An entry that is not applied keeps its segment, and every later one, from being deleted.
- **State:** Open; no fix attempted.
- **Test:** `LeaderlessLogTest`, an expected failure.
