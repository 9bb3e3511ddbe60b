# A staged load prevents splits

- **Symptom:** A group is not split while large transactions keep overlapping, so a load can grow it beyond 2 GiB. Transactions of 2 MiB avoid that.
- **Cause:** `Leader.startDrain` refuses spans with staged writes, and does not block new ones. All 11 splits during one load failed, and its group reached 4.5 GB.
- **Status:** Open.
- **Test:** `LargeTransactionTest`.
