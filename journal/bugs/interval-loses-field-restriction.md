# `interval '1' day` lost its field restriction

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A column that `CREATE TABLE AS` derived from that constant stored `1 day 2 hours` whole. PostgreSQL stores `1 day`.
- **Cause:** The constant had the plain type `interval`.
- **Fix:** `IntervalField` is the type's modifier. A dump names such a column's type, so casts and column definitions accept it too.
  Protocol version 8 would not truncate the values, so such a column gets 55000 until an upgrade is finalized.
- **Test:** `TellerSqlTest`, with `teller-derived-types.sql`; `UnfinalizedUpgradeTest`.
- **Mixed versions:** A tester showed that a node of the previous release ignored such a cast in a distributed plan or a trigger's condition. A plan now truncates with `date_trunc`,
  and every stored definition with such a cast waits for `--finalize`. The default of a variable wrongly took the field as its unit.
