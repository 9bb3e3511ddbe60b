# A statement on a hung disk kept its locks

- **Found by:** the third tester of the operator's tools.
- **Symptom:** At a node with a frozen file system, an `UPDATE` of 8 MB ignored `statement_timeout`, its client's exit and
  `pg_terminate_backend`. Its locks stopped writers at the healthy sites.
- **Cause:** The session's thread wrote the spill file itself, and only that thread rolls its transaction back. It could block
  likewise while it moved a large transaction's writes into the store.
- **Fix:** Other threads do the I/O of spill files. The statement's wait is cancellable, and ends with 58030 after 10 s. Before it
  writes to the store, it waits for capacity in the same way, for up to 30 s.
- **Cost:** Two thread switches per spilled page; not measured.
- **Test:** `HungSpillDiskTest`, `SpillCapacityTest`.
