# `muro plans` and `muro tpcc` lacked `--cluster`

- **Found by:** the comparison of the documents with the promises.
- **Symptom:** Both refused `--cluster FILE`, which commands that manage no process should take.
- **Cause:** Each command declared its own `--dir`.
- **Fix:** They share `ClusterOptions` with `muro bench`.
- **Cost:** None.
- **Test:** `ClusterOptionTest`.
