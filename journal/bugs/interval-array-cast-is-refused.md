# A cast to `interval day[]` was refused

- **Found by:** the tester of recent fixes to types.
- **Symptom:** A cast of a computed value to an array of restricted intervals, or of a domain over them, gets 0A000.
- **Cause:** A node of protocol version 8 ignores the restriction in a plan. `ExpressionBuilder.addTruncation` spells it out for scalars, and refuses arrays even after the upgrade is finalized.
- **Fix:** The plain cast is used, and a statement with it runs at its gateway, which has this release.
- **Cost:** Such a query is not distributed.
- **Test:** `TellerSqlTest`, with `teller-derived-types.sql`.
