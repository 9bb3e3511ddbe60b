# A dump could not restore a table with a temporary type

- **Found by:** the tester of the operator's tools.
- **Symptom:** After the session of a `pg_temp` type had ended, `pg_dump` named that type in a permanent table but did not create it. The restore lacked the table.
- **Cause:** The [retained type](used-temporary-type-keeps-triggers.md) stayed in its temporary schema, which `pg_dump` omits.
- **Fix:** The drop of that schema moves the type to `public`, with its owner and a free name. Types that are already retained move too. Dropping the column, as PostgreSQL does, would delete stored data.
- **Cost:** The move changes the table's definition once, so its open transactions can get 40001. A dump during the type's session still lacks it, as in PostgreSQL.
- **Test:** `TemporaryObjectTest.typeOfAPermanentColumnKeepsNoOtherTemporaryObject`.
