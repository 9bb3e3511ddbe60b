# A dump had a table before an object that it needs

- **Found by:** the tester of applications.
- **Symptom:** the restore omitted the table and its rows, if a function that returns those rows preceded the function of a default.
- **Cause:** `pg_depend` had only the sequences and relations of defaults.
- **Fix:** it has all that the defaults of columns and parameters, and checks, name. Literals of `regtype` and `regproc` get their schemas.
- **Test:** `DumpRoundTripTest`, whose random names make the order of names differ from that of the dependencies.
