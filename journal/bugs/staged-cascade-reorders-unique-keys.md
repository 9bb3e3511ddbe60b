# A cascade's writes were reordered across a unique key that a trigger assigns

- **Found by** the tester of the core. A `BEFORE` trigger of a `SET NULL` action took the unique value of a row that an earlier cascade had deleted, and got 23505.
- **Cause:** Actions share their writes unless one changes a unique key. A trigger's change was noticed only after its row had joined the pending ones.
- **Fix:** `ReferentialActionRunner` notices it before, and first writes all pending rows.
- **Test:** `ledger-event-order.sql`.
