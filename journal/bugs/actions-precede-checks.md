# Cascades deleted protected rows, and moved a row twice

- **Found by:** the testers of triggers and of public reports.
- **Symptom:** A cascade deleted rows that `RESTRICT` or `NO ACTION` protects, and a row that its own statement had inserted. Two foreign keys with a common
  column moved a loan to another branch. A `WITH` passed `RESTRICT` if its removed rows did not fit in memory. A `STABLE` `AFTER` trigger saw its statement's rows.
- **Cause:** All actions ran first, one foreign key's whole mapping at a time, then all checks, and then the triggers. PostgreSQL has one queue for all three, by row.
- **Fix:** `TriggerQueue` is that queue, and spills. `EventRunner` runs it entry by entry. The writers still check foreign keys as before, which shows when
  no entry can fail, so an insertion with an `AFTER` trigger reads nothing more. Their last retry keeps a skipped row of an action from dangling.
- **Sharing rounds:** A round per parent row would take hours across sites. `KeyedRowCache` reads the rows of later entries ahead, follows the actions' changes,
  and is dropped when a routine writes its table. An action's writes wait until something reads them. A row's second change joins a later stage of those writes:
  writing at once took over 12 s for 1,000 parents with two keys from one table, across three sites.
- **Keys that are exchanged:** `SET id = id + 1` has no order of rows that is valid, since Muro checks unique keys at the end. `KeyHistory` notices it, and then
  each action reads all its rows first. A value that the statement has changed never matches an equal one that it has not, as if the new keys were unused ones.
  The first version only skipped rows that another key had moved in the same generation, and a tester moved a loan twice through keys of different depths.
- **Same as PostgreSQL:** If PostgreSQL accepts the order of rows, as for `SET id = id - 1`, the result is its own. That can still move a row twice through keys of different depths.
- **Order of keys:** A foreign key stores its creation number from protocol version 9 on, since the order of tables is not that of their keys.
- **Test:** `ledger-event-order.sql`, `KeyExchangeCascadeTest`, and `LedgerSchemaTest.agreesOnRandomCascadesWithTriggersAndRoles`. Of 2,400 random statements,
  7 differed: 3 named another of two violated keys, in statements without actions or row triggers, and 4 failed in PostgreSQL, or failed otherwise, because it checks a row again that a trigger has updated.
  The first three are [fixed](copy-reports-foreign-key-first.md). For the others, `ReplacedRowTracker` now collects the rows that such a statement and its routines write, and an update checks all their keys again.
  Of 9,000 statements, 8 still differ, apparently all by the order of rows, which PostgreSQL does not specify. Three change several rows that violate different keys, and name another one.
  Five call their triggers in another order or state, in scripts where PostgreSQL stores updated rows last. `agreesOnRareCascades` has seeds of the fixed kinds.
- **Cost:** Without an index on the foreign key, the referencing table is scanned once per 32 MiB of cached rows, where it was once per 2 MiB of parents.
  A trigger that uses the referencing table costs a read per parent row, as in PostgreSQL.
