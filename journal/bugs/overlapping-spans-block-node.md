# The commit of a large cascade got 57P03 on a healthy cluster

- **Found by** the tester of the core.
- **Symptom:** An update of 5,000 keys cascaded to 20,000 rows, and its commit blocked the node loop until the deadline.
- **Cause:** `LockIndex` visited every locked key in each requested span, and the read set had thousands of overlapping spans.
- **Fix:** The spans of one mode are merged first.
- **Test:** `LockTableTest.overlappingSpansScanEachLockedKeyOnce`.
