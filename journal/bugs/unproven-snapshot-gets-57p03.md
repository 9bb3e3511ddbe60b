# A transaction's query got 57P03 from a working group

- **Found by** `muro check` on four saturated cores, as an `UNJUSTIFIED_REFUSAL` of an audit before the first fault. A temporary log line named the source, `LateGroups`.
- **Cause:** a transaction's snapshot began without a leader that was silent for 200 ms. That leader later proves the snapshot fresh as of its start, but the delay of the request counts against the proof.
  If others wrote meanwhile, the proof failed, and the query got "cannot reach a majority" although the group had just answered.
  If an earlier request had met the silence, the round ended after 40 ms, which left no margin even for the trip to the leader.
- **First fix:** the session replayed a transaction without a result. Later statements still failed. The tester of clients then got 40001 after `DECLARE` or `LOCK`,
  which fetch no row but prevent a replay.
- **Fix:** the round gives a reachable leader a whole attempt, 1 s beyond its round trip. A slower leader answers no other small request either.
  It also lasts at least that round trip. If a proof still fails, after a real outage, the session replays where it can, and otherwise reports 57P03.
- **Rejected:** moving the snapshot forward needs the earlier reads to be unchanged, which busy rows are not. A timestamp in the future would make all writers wait.
- **Cost:** in the first second after a leader's crash or pause, the first query of every block waits until that second ends, instead of 200 ms. A slow leader delays it by up to 1 s.
- **Tests:** `SlowLeaderSnapshotTest` and `LateGroupTest.snapshotReadsRowsThatOthersChangeWhileItsRequestIsDelayed`.
- **A second cause, fixed:** during an outage a node sends one retry per 50 ms, and the skipped retries also advanced a call's turn through the voters. A call could thus miss a re-elected leader for over 1 s.
- **Still open:** in 2 of 600 further runs of `BlockSimulationTest.layoutChangesFailNoBlock`, a round ended without a group although nothing had failed. In both, the new group of a split was merged again at once, so its election and its freeze
  together took 1 s, the round's limit. A longer limit would make all blocks wait for one group. No read has failed for it.
