# A leader whose clocks both missed a suspension serves an outdated read

- **Found by:** reading the documents; reproduced in the simulator.
- **Symptom:** A hypervisor resumes the leader with both clocks where they stopped. For the rest of its lease, under 0.8 s, it
  serves values that a new leader has replaced.
- **State:** Open. It is outside the assumption that monotonic clocks run within 5% of each other. Nothing on the machine shows
  the suspension, so the only fix is a round trip to a majority for every read, which would end local reads.
- **Test:** `OpenSnapshotTest.leaderWhoseClocksBothMissedASuspensionServesNoOutdatedRead`, an expected failure.
