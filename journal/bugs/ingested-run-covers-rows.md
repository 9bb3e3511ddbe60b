# An ingested run covered stored rows

**Fixed before any release. Class: lost data at one replica.** After a crash, the undo of an ingested run deleted rows that were stored between its keys.

A run is ingested only into an empty range. That check used a plain RocksDB iterator. Prefix filters, which were added at the same time, make such an iterator skip each
file that lacks the prefix of the sought key, so the range looked empty. Each change passed its own tests, whose keys were shorter than the prefix.

The check now requests a total order. `LoadRecoveryTest` has longer keys, with which five of its cases failed before the fix.
