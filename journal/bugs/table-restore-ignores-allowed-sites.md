# `restore --table` stored its copy at forbidden sites (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** the copy of a table with allowed sites was created in the default group, without a warning.
- **Cause:** constraints belong to table names, and the copy has a new one.
- **Fix:** the copy is created with the check that [a dump](dump-omits-constraints.md) has. Its sites are those that the backup allows the table, and that the target allows the table and its ancestors now.
  A backup of protocol 8 has no names of sites, so only the target's constraints apply to it; without any, the command warns.
- **Cost:** the copy's constraint outlasts it, as every constraint does. Restoring such a table needs a majority at its allowed sites.
- **Test:** `TableRestoreTest.restoresTablesAsOfAnEarlierTime`.
