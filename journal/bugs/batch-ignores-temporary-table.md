# A batch changed the table that a temporary one shadowed

- **Found by:** a test of batches together with temporary tables.
- **Symptom:** With a temporary table `w`, a batch's `UPDATE w` changed `public.w`.
- **Cause:** A job gets its caller's settings, which do not include the temporary schema.
- **Fix:** The call fails with 0A000 while a temporary relation of its session has a permanent one's name. That also covers routines and triggers.
- **Rejected:** passing the schema on. A job outlives its session, and the name would then denote the permanent table again.
- **Test:** `BatchSqlTest`.
