# A node without its format file did not start

**Found by** the tester of operator mistakes and disk faults.

**Symptom.** After `store/format-2` was deleted, the node refused to start and blamed release 0.1.0.

**Cause.** The absence of that file was the only sign of a store of 0.1.0, which must be refused.

**Fix.** The store keeps a second copy among its tables. Either copy suffices, and a start restores the other. An upgrade now marks the
directory only once it holds RocksDB's lock, so it no longer marks that of an older node that still runs.

**Cost.** None. A store of format 1 or 2 that has lost its only copy is still refused; creating the empty file repairs it.

**Test.** `MissingFileTest.missingFormatFileIsRestored`.
