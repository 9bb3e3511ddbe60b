# A deleted spare log file ended the node

**Found by** the tester of operator mistakes and disk faults.

**Symptom.** After the unused `log/raft-spare-*` files were deleted, the node exited with `NoSuchFileException`.

**Cause.** It renamed a spare that it knew only from memory.

**Fix.** A new segment uses a spare only if the file exists. The same goes for recycling a segment.

**Cost.** One listing of the directory per segment.

**Test.** `SegmentStoreTest.deletedSpareIsNotMissed`.
