# One statement updated a row twice

**Found by** the tester of transactions.

**Symptom.** One `WITH` part changed a key from 1 to 2, and the main `UPDATE` then found key 2.

**Cause.** A point update finds its row when it is written. It was ruled out beside an `INSERT`, but not beside a change of the key.

**Fix.** `StepPlans` plans no point updates for a table in which any part creates a primary key. Other statements are unaffected.

**Test.** `TellerSqlTest`, script `teller-statement-rows.sql`.
