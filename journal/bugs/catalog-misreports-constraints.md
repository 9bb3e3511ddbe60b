# The catalog lists some constraints otherwise than PostgreSQL (open)

- **Found by:** comparing dumps with those of PostgreSQL.
- **Symptom:** Two equal `UNIQUE` clauses of one `CREATE TABLE` make two constraints, and one in PostgreSQL. `FOREIGN KEY (b, a)` is listed as `(a, b)`. Both enforce the same rules.
- **Cause:** Equal clauses are not merged, and a foreign key has its columns in the order of the referenced index.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.repeatedUniqueClauseMakesOneConstraint` and `foreignKeyListsItsColumnsAsDeclared`.
