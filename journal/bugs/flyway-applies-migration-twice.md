# Flyway applied a migration twice (fixed)

- **Found by** the tester of clients. A migration that replaced a function and charged a fee of 5 was committed but not recorded, and the next start charged the fee again.
- **Cause:** Flyway keeps a transaction open on one connection, migrates on another, and commits the history row on the first afterwards. A changed routine, domain or composite type fences all tables,
  since any statement can name one. So the history row got 40001.
- **Fix:** at its next locking statement or its commit, a transaction moves to the newer catalog if it has called no routine, its dependencies are unchanged, and so are all tables that foreign keys connect to its own. Its reads are validated as before.
- **Rejected:** fencing no table, and validating each writer's routines at its commit. Every transfer by function call would then need the system group.
- **Test:** `UnrelatedFenceTest`.
