# A routine's schema change gets 40001 after an unrelated one (open)

- **Found by:** a stress run of temporary and undone changes beside migrations.
- **Cause:** Locking the catalog moves the transaction past the fences since its own version. A running routine can have open queries that no dependency lists, so any fence in between counts as a conflict.
  Release 0c2ac4b6 does the same at a transaction's first change. But it held the lock from an earlier temporary or undone change on, so [that case](temporary-objects-disturb-others.md) is new.
- **Failed attempt:** Ignoring only the tables of other sessions' temporary schemas gave 55006 to the routine of a running write, which cannot continue after a change of any table.
  Comparing the keys used so far is sound only when no plan is running.
- **Test:** `UnlockedChangeTest.routineChangesTheSchemaAfterAnUnrelatedChange` is an expected failure.
