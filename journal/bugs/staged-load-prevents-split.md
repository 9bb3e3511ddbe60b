# A staged load prevents splits

- **Symptom:** A group is not split while large transactions keep overlapping, so a load can grow it beyond 2 GiB. Transactions of 2 MiB avoid that.
- **Cause:** `Leader.startDrain` refuses spans with staged writes, and does not block new ones. All 11 splits during one load failed, and its group reached 4.5 GB.
- **Fix:** Before its drain, a split waits for up to 30 s behind a `StagingBarrier`, which holds only later large transactions. Small writes continue meanwhile.
- **Rejected:** Holding every transaction that has not staged in this group deadlocks two splits, each of which waits for a transaction that the other holds. So the barrier
  admits by age. Aborting the staged transactions would let an active allocator restart a load for ever.
- **Status:** Fixed.
- **Test:** `LargeTransactionTest`.
