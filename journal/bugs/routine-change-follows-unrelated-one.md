# A routine's schema change got 40001 after an unrelated one

- **Found by:** a stress run of temporary and undone changes beside migrations.
- **Cause:** Locking the catalog moves the transaction past the fences since its own version. A running routine can have open queries that no dependency lists, so any fence in between counted as a conflict.
  Release 0c2ac4b6 does the same at a transaction's first change. But it held the lock from an earlier temporary or undone change on, so [that case](temporary-objects-disturb-others.md) is new.
- **Failed attempt:** Ignoring only the tables of other sessions' temporary schemas gave 55006 to the routine of a running write, which cannot continue after a change of any table.
  Comparing the keys used so far is sound only when no plan is running.
- **Fix:** The keys used so far are compared with the fenced ones, and the gateway rejects those from then on (`LocalFence`). That ends with the statement, or with the transaction if a query may still be open.
  The check for 55006 now compares the catalogs before and after the routine's own change.
- **Limit:** A change of an existing permanent routine or type fences all tables, and still gives 40001.
- **Test:** `UnlockedChangeTest.routineChangesTheSchemaAfterAnUnrelatedChange` and `runningPlanUsesNoKeyOfAChangedTable`.
