# A group whose round trips exceed 0.8 s commits nothing

- **Found by:** reading the documents; reproduced in the simulator.
- **Cause:** Votes and acknowledgements count only for one lease, so that those of a process that has since been rolled back
  decide nothing.
- **State:** Open. P6 needs such a limit. A longer lease delays every failover as much, and a cut-off site must learn of the cut
  within 2 s.
- **Test:** `BlockedMajorityTest.roundTripsTakeOneSecond`, an expected failure.
