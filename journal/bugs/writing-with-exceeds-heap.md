# A writing WITH of wide rows got 53200

- **Found by:** the tester of the core.
- **Symptom:** `WITH moved AS (DELETE FROM documents RETURNING *) INSERT INTO archive SELECT * FROM moved` failed on an idle node with a heap of 400 MB, for 1,200 rows of 100 kB.
- **Cause:** The returned rows spilled, but `Rows.takeBatch` read them back 1,024 at a time whatever their size. `COPY`, sorts and system views use it too.
- **Fix:** Its batches end at 1 MiB, like those of `Rows.fillBatch`.
- **Cost:** One estimate of each row's size; not measured.
- **Test:** `RowsTest`. The tester's statement passes on a real node, as do `UPDATE ... RETURNING` and a join of two writing steps, also with 30 rows of 4 MB.
