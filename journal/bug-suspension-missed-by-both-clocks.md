# A leader whose clocks both missed a suspension serves an outdated read

- **Found by:** reading the documents; reproduced in the simulator.
- **Symptom:** A hypervisor resumes the leader with both clocks where they stopped. For the rest of its lease, under 0.8 s, it
  serves values that a new leader has replaced.
- **Why no fix keeps leases:** A read under a lease is decided by the machine's memory, disk and clocks. After such a suspension
  these equal those of a run without it, in which the read must be served. So the leader either asks a majority after each read
  arrives, which costs every read a wide-area round trip, or the others never replace a silent leader, which breaks P5. A clock
  that stands still is also outside the assumption that monotonic clocks run within 5% of each other.
- **Not built:** A majority's confirmation of every read would fix it, at 20 to 80 ms per read, and would make read leases and mirrors
  useless. The promises assume running clocks in order to avoid that. No cheaper check works: no clock shows a gap in the heartbeats,
  and one hypervisor can suspend a neighbor too.
- **Test:** `OpenSnapshotTest.leaderWhoseClocksBothMissedASuspensionServesNoOutdatedRead`, an expected failure.
