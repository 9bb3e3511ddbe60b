# A failed read counted as an absent key

**Found** by reading RocksDB's Java binding. With one byte changed in a leader's table file, an `INSERT` of 201 rows replaced an
existing row on all three replicas, and no node logged an error.

**Cause.** `multiGetAsList` returns null for a key whose read fails. `InsertCheck` took that as proof of absence.

| Option | Verdict |
|---|---|
| Confirm each null with `get` | Nearly all checked keys are absent, so it gives up the batch. |
| `multiGetByteBuffers` with empty value buffers, and `get` for the keys that exist | Chosen. It returns a status per key, and a present key is the rare case. |

**Other forms**, from a review of the store and file calls:

| Call | Fault | Fix |
|---|---|---|
| Any read with `EIO` | Only the query failed, and the node kept leading. | It counts as corruption. |
| `RocksRangeIterator.next` after an error | Returned false, which the row cache would keep as a complete scan. | Throws again. |
| `SstExport.readChunk` after an error | Skipped the failed range. | Throws again. |
| `Files.exists` and `isRegularFile` | An unreadable log segment, staging directory or quarantine counted as absent. | `FileChecks` throws. |

Absence filters answer only after a complete scan, column blocks and spill files have checksums, and hints are verified. A
cache-only read of a table file that is not open gives `Incomplete`, not `NotFound` (measured with `max_open_files` of 20).

**Test.** `RocksCorruptionTest`, `FileDiskErrorTest`, `MissingFileTest`. They get a real `EIO` by pointing a descriptor at `/proc/self/mem`.
