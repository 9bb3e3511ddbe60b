# The outcome of an undone or failed `GRANT` was not validated

- **Found by:** the tester of the fixes to unlocked schema changes.
- **Symptom:** A transaction committed after an undone or failed statement about privileges, schemas, functions or domains, whose outcome a preceding transaction had made impossible.
- **Cause:** The commit applied the bound change to the newest catalog. Those statements look their names up while they are bound, so they repeated their old outcome.
- **Fix:** The commit also binds the statement again, to both catalogs. The outcome of `ALTER DOMAIN` includes the tables that have the domain.
- **Test:** `UnlockedChangeTest.definitionsThatAnUndoneChangeHasShownAreValidated`.
