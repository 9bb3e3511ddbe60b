# Another schema's function made an `UPDATE` fail

- **Found by** the tester of plans. `UPDATE ... SET balance = east.net(balance)` got 0A000 once `west.fee` wrote, although `east.net` calls only `east.fee`. A column with that name did the same.
- **Cause:** `RoutineUsage` estimates a routine's effects from its words, and takes each for every object of that name in any schema. A writing function is unsupported inside `UPDATE`.
- **Fix:** The refusal now follows `WritingRoutines`, which resolves only calls, by their qualifier or search path. A routine that can change its path reaches all schemas.
  Snapshots and locks still follow the upper bound, since a cursor's path can change after it is bound.
- **Test:** `ledger-dependencies.sql`.
