# A hung backup directory stops sequences at all nodes

- **Found by:** the tester of libraries.
- **Symptom:** On a node of one core, `/health` and `CREATE INDEX` hung, and inserts with a `serial` column got 57P03 everywhere.
- **Cause:** An adopted job ran on a virtual thread, whose blocked file I/O keeps its carrier.
- **Fix:** Each access to a location runs on a platform thread, with a timeout and at most 64 threads per location (`LocationThreads`).
- **Test:** `HungLocationTest`.
