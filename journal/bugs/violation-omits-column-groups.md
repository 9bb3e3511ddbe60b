# A violation showed NULL for other column groups

**Found by** `RandomRoutineTest`, once it varied the layout.

**Symptom.** "Failing row contains (2, -18, null)" for a row whose third column had a value.

**Cause.** An `UPDATE` loads only the column groups that it needs, and the error described that partial row.

**Fix.** After a violation, the checker reads the whole row. It costs one round for a failing statement.

**Test.** `RandomRoutineTest`, seeds 21 and 25.
