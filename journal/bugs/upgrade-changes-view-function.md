# After an upgrade, a view called a new built-in function

- **Found by:** the tester of membership and upgrades.
- **Symptom:** a view or `RETURN` body of 0.4.0 that called the user's `pg_size_pretty(bigint)` called the built-in one after the upgrade.
- **Cause:** each use resolves the call again, and a built-in function wins a tie.
- **Fix:** in those definitions, a fitting routine hides the built-in functions that 0.4.0 lacked or did not consider. The list came from comparing both releases' registries.
- **Test:** `EarlierDefinitionTest`.
