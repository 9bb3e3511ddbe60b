# Declines and row counts contradicted a transaction's other results

**Found by** the testers of histories and of transactions.

**Symptom.** After reading a balance of 100, a debit of 50 got 23514 or `UPDATE 0`, where PostgreSQL gives 40001. A replay showed
110 and then declined a debit of 50. A wounded transaction got row counts from two states.

**Cause.** A leader admits or declines a delta by its newest value, and nothing related that to the transaction's reads or its
earlier reservations, which can be lost. A replay reused the first attempt's decline. Only rows were confirmed, not tags.

**Fix.** `ReservedDeltas` marks a transaction unconfirmed when a delta follows a read or another delta, or a read follows a delta.
Before any result is sent, the leaders then check that the earlier ones still hold. A plain `INSERT`'s constraint checks are exempt,
since they concern the latest state in PostgreSQL too. A replay reuses a decline only as its first request.

**Cost.** In an open transaction, one more round to the groups of the earlier requests: the credit of an interactive transfer
confirms its debit, unless their [intervals](../admission-intervals.md) intersect. Whole transactions that commit at their first attempt pay nothing.

**Test.** `ConsistentResultTest`.
