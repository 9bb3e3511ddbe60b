# An open transaction used a sequence's replaced counter

- **Found by:** the tester who checks clients' records.
- **Symptom:** After `ALTER SEQUENCE ... RESTART` had returned, an older transaction took values that other sessions got too, and its `setval` was lost.
- **Cause:** `RESTART` creates a counter, and sequence functions looked it up in their transaction's catalog. Only tables with such a default are fenced.
- **Fix:** A statement that names a sequence or calls a routine looks sequences up in the newest catalog.
- **Cost:** Its first use of a sequence waits for the system group if the catalog's lease has lapsed.
- **Test:** `SequenceDifferenceTest.openTransactionUsesTheRestartedCounter`.
