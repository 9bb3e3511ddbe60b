# DISABLE TRIGGER ALL left foreign keys and their actions on

- **Found by:** comparing with PostgreSQL.
- **Symptom:** After `DISABLE TRIGGER ALL`, a `DELETE` still cascaded, and a missing parent still gave 23503. PostgreSQL keeps the referencing rows.
- **Cause:** Foreign keys are no triggers here, and the catalog had no state for a suspended one. A clustered row needed its parent.
- **Fix:** `ForeignKeyRules` has a flag for each side, which writers, the event queue and shadows obey. An inferred path stores rows at the same keys as a derived one and admits orphans,
  so `ForeignKeySuspension` turns one into the other in the catalog alone. A third flag stays set, and keeps the allocator and `ADD PRIMARY KEY` from deriving a path from that key.
  As in PostgreSQL, only a superuser may do it, and a new type for a key's column enables the key.
- **Also fixed:** With an inferred path beside a foreign key on the same columns, the repeated check of a removed key looked under the old parent, after the rows had moved away.
- **Rejected:** Validating at `ENABLE` would restore the derived path, but locks and reads the whole table, where PostgreSQL reads nothing.
  `session_replication_role` stays refused with 0A000: one session cannot admit orphans to a path that the others take for derived.
- **Test:** `ledger-suspended-keys.sql`, `LedgerSchemaTest.agreesOnRandomCascadesWithSuspendedKeys` and `suspendedKeyDerivesAPathAgainOnlyWithoutOrphans`, `DumpRoundTripTest`, `ForeignKeyOrderUpgradeTest`.
- **Cost:** The path stays inferred until an operator sets it again. Before `--finalize`, the statement fails with 55000 on a table of a foreign key.
