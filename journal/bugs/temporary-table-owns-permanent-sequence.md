# A temporary table could own a permanent sequence

- **Found by:** the tester of clients.
- **Symptom:** `OWNED BY` accepted a temporary table's column, so the end of its session would drop the sequence.
- **Cause:** Nothing compared the two schemas.
- **Fix:** 55000, as in PostgreSQL, if only one of them is temporary. An owner in another permanent schema stays accepted, since dumps of the last release can have one.
- **Second form,** from the tester of that fix: the `SEQUENCE NAME` of an identity column linked them too. It gets 42P16.
- **Test:** `teller-sequences.sql`.
