# A job turned the SQLSTATE of a `RAISE` into P0001 (fixed)

- **Found by:** the tester of the core.
- **Symptom:** `run_batch` failed with P0001 where a direct call gave BK001 or 23514. It did not retry a raised 40001.
- **Cause:** Messages between nodes and the records of jobs hold only the `SqlState` constant, which is the same for every raised error.
- **Fix:** `FailureText` puts the raised code before the message, and takes it off again, so no format changes. A batch retries by that code.
- **Cost:** A batch whose statement always raises a code of class 40, 53 or 57 runs until it is cancelled. `muro.jobs` shows the error.
- **Test:** `BatchSqlTest.keepsTheCodeOfARaisedError`.
