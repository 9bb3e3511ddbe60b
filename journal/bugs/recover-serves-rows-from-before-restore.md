# After `recover`, a restored table had the rows of a dropped one (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** a voter was down while its cluster was emptied and restored, and was later the only survivor. `recover` exited with 0, and the restored table returned the rows of the table that had been dropped before.
- **Cause:** a restore uses the backup's key space identifiers, which the target may have used before, and a failed restore starts them again. Nothing told the recovery that the copy was older than that.
- **Fix:** the catalog records the version with which a restore has fenced the cleared cluster (`ClearedVersion`). A recovery quarantines the copies without that fence, and plans as if they had no keys (`ObsoleteCopies`).
  A restore also counts as a rewrite of each table, so a copy from before its end gives XX001. A timestamp was not used for the first part, since a copy's closed timestamp lags by seconds.
- **Cost:** one more kind of catalog object, in protocol version 9. A majority that is lost within 10 s of a restore can mark complete tables as lost.
- **Test:** `LossWindowTest.copyFromBeforeARestoreIsNotUsed`, `copyFromTheMiddleOfARestoreMarksItsTableAsLost`.
