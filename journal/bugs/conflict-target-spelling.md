# ON CONFLICT needed a partial index's own spelling

- **Found by:** the tester of clients.
- **Symptom:** `WHERE deleted = false` got 42P10 for an index `WHERE NOT deleted`, as did a reordered `IN` list.
- **Cause:** Conditions were compared without normalization, and only an equality could imply another condition.
- **Fix:** Negations and comparisons with constants get one form, and a list implies what each of its elements does.
- **Parameters:** One in the condition implied nothing, since indexes were chosen before its value was known. `Arbiters` now chooses at each execution of such a statement.
- **Dumps of PostgreSQL:** The tester of clients restored `lower((email)::text)`, which then matched neither `ON CONFLICT (lower(email))` nor a query.
  `CanonicalForms` removes casts that keep the value, and unifies integer overloads, lists and negations, for conflict targets and for the planner.
- **Test:** `teller-conflict-targets.sql`, `ledger-indexes.sql`, `LedgerSchemaTest.indexMatchesTheSpellingsOfBothServers`.
