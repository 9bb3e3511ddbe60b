# A stale read's time is wrong while most wall clocks are

- **Found by:** the tester who checked recorded histories.
- **Symptom:** While a majority of the wall clocks are wrong, the notice is wrong by as much. After a suspension that monotonic
  clocks missed, a cut-off half of the cluster also reported times 28 s before its results' content. The age bound held.
- **Cause:** Physical time is what a majority of the nodes' clocks reach, and an unreachable node counts with its last sample.
- **State:** An assumption, since no fix is possible without a trusted source of time. To the nodes, a run in which most clocks jump a day
  ahead equals one in which those clocks were a day behind and are corrected; the right notices differ by a day. Likewise a
  suspension of a cut-off site equals a forward step of its clocks. There the nodes keep the earlier time, so that a result still
  has every update from before it.
- **Review:** A second engineer found no way around this. Ignoring forward jumps is wrong in the second run, and the lowest clock is wrong when a single
  node lags. Neither helps if all clocks were ahead from the first start.
- **Remedy:** The notice's detail has the age that the copies prove by monotonic clocks. The age of a copy's newest proof would be wrong for a snapshot
  below its closed timestamp, so each copy reports about eight proofs, at doubling distances.
- **Tests:** `StaleReadTimeTest.provenAgeIsRightWhileMostWallClocksAreWrong` and `resultHasEveryCommitThatIsOlderThanItsProvenAge`.
