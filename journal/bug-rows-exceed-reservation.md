# Some statements hold more rows than they reserved memory for (open)

- **Found by:** reading. No crash is recorded.
- **Symptom:** A lookup of many rows far wider than 4 KiB exceeds its reservation. `RETURNING` and statements on
  self-referencing tables keep all their rows in memory. Only the heap guard limits them.
- **Cause:** `FetchBudget` reserves 4 KiB a row for the first round, and corrects that only after the rows have arrived.
- **Fix:** None was attempted.
- **Test:** `WideRowLookupTest`, an expected failure. The other two cases have none.
