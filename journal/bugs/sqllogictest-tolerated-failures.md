# The sqllogictest sample was off, and tolerated failures

- **Found by:** the auditor of the history.
- **Symptom:** `bin/test` skipped it, and 1% of its queries could fail only in Muro.
- **Cause:** the corpus was a manual download, and comparisons with the constant NULL failed.
- **Fix:** the corpus is a test dependency. A fixed sample of 4,867 queries runs, and none may fail only in Muro.
- **Cost:** a download of 112 MB, and a minute of two cores.
- **Test:** `SqlLogicTest`. A run of 213,126 queries at 1d8894f1 had no difference either.
