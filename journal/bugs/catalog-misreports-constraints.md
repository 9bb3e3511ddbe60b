# The catalog listed some constraints otherwise than PostgreSQL

- **Found by:** comparing dumps with those of PostgreSQL.
- **Symptom:** Two equal `UNIQUE` clauses of one `CREATE TABLE` made two constraints, and one in PostgreSQL. `FOREIGN KEY (b, a)` was listed as `(a, b)`, also in a violation's detail.
- **Cause:** Equal clauses were not merged, and a foreign key has its columns in the order of the referenced index.
- **Fix:** `CREATE TABLE` merges equal keys. From protocol version 9 on, a new foreign key also stores its declared order.
- **Test:** `ledger-dependencies.sql`, `LedgerSchemaTest.agreesOnRandomViolations`, `ForeignKeyOrderUpgradeTest`.
