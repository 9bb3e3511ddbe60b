# The loss of the newest log segment went unnoticed

**Found by** the tester of the disk fixes.

**Symptom.** Two nodes each lost their newest segment while the third was down. The cluster served 100 of 200 rows without an error.

**Cause.** Each segment vouches for the previous one, and nothing for the last.

**Fix.** The name of an empty file records the newest segment, once its header is durable. A log that ends before it is corrupt.

**Cost.** One rename and directory sync per 16 MiB of log.

**Test.** `SegmentStoreTest.lossOfTheNewestSegmentIsReported`.
