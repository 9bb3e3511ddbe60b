# A transaction's first query got 57P03 from a working group

- **Found by** `muro check` on four saturated cores, as an `UNJUSTIFIED_REFUSAL` of an audit before the first fault. A temporary log line named the source, `LateGroups`.
- **Cause:** a transaction's snapshot begins without a leader that is silent for 200 ms. That leader later proves the snapshot fresh as of its start, but the delay of the request counts against the proof.
  If others wrote meanwhile, the proof failed, and the query got "cannot reach a majority" although the group had just answered.
- **Fix:** if the transaction has returned no result yet, the session replays it, with a snapshot that waits for every group.
- **Still open:** a later statement of the transaction gets 57P03, now with a message that names this cause. Its snapshot cannot be replaced,
  and [waiting for every group](../block-snapshots.md) at each start would let one slow group delay all readers.
- **Cost:** only the replayed statement waits longer.
- **Test:** `SlowLeaderSnapshotTest`, whose `laterQueryReadsRowsThatOthersKeepChanging` is an expected failure.
