# asyncpg could not use enums, and SQLAlchemy could not reflect tables

- **Found by:** the testers of clients.
- **Symptom:** 0A000, or 25P02 in asyncpg's transactions. Once that was fixed, a binary array of an enum got 42804.
- **Cause:** `pg_range`, `pg_opclass`, `pg_tablespace`, `to_regtype`, `pg_collation_is_visible` and the setting `jit` were missing.
  Binary arrays of enums, in both directions, named `anyenum` as their element type.
- **Fix:** They exist, and an array names its enum. Checked with asyncpg 0.31 and 14 methods of SQLAlchemy 2.1's inspector.
- **Test:** `DriverIntrospectionTest`, `EnumArrayBinaryTest`.
