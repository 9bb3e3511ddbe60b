# A group whose round trips exceed 0.8 s commits nothing

- **Found by:** reading the documents; reproduced in the simulator.
- **Cause:** Votes and acknowledgements count only for one lease, so that those of a process that has since been rolled back
  decide nothing.
- **Why it stays open:** A lease counts from the request, so an answer after 1 s grants none unless it lasts longer than that.
  Followers must then refuse votes as long, and a lost site's groups would no longer be led again after 0.9 s. Since a cut-off site
  must stop serving within 2 s (P4), no lease covers round trips above that. Service on such links needs a second mode, in which
  each read and lock is confirmed by a majority, and acknowledgements name their process instead of expiring. That would keep P1
  to P6, but it is a new protocol, for links ten times slower than the 20 to 80 ms that the system is built for.
- **Test:** `BlockedMajorityTest.roundTripsTakeOneSecond`, an expected failure.
