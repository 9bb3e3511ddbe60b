# A dump swapped a view's columns, and moved OUT parameters

- **Found by:** the tester of applications.
- **Symptom:** `CREATE VIEW v (id, debit, credit)` was restored with the names of its query. In a set-returning function, `$3` denoted another parameter.
- **Cause:** the definition omitted the column list. Every set-returning function with outputs was printed with `RETURNS TABLE`.
- **Fix:** a query whose names differ is wrapped in one that renames them. `RETURNS TABLE` is used only if the outputs are last, named and no inputs.
- **Test:** `DumpRoundTripTest`.
