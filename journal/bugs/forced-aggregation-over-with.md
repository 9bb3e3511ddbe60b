# A forced aggregation below joins failed over a materialized `WITH`

- **Found by:** the tester of queries.
- **Symptom:** With `muro.partial_aggregation = below_joins`, a join of a materialized `WITH` query failed with XX000.
- **Cause:** The setting removed the plain plans, and all others read the shared result below an exchange.
- **Fix:** The plain plans stay as candidates, and count as a deviation from the forced choice.
- **Test:** `ForcedPlanTest`.
