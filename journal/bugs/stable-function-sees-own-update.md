# A stable function saw its own statement's updates

**Found by** the tester of transactions.

**Symptom.** `UPDATE ... FROM` by primary key with a `STABLE` function in `SET` turned balances of 100 and 200 into 200 and 200. A
function in an increment ran twice, even if no row matched.

**Cause.** Each point update was evaluated and written as a statement of its own, and a deferred update evaluates its values before
it knows its row.

**Fix.** A statement that calls a routine has no point updates and no deferred update. The statements inside a routine keep both.

**Cost.** Such an `UPDATE` locks its rows and takes one more round trip.

**Test.** `TellerSqlTest`, script `teller-statement-rows.sql`.
