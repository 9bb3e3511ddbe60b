# Another schema's function makes an `UPDATE` fail (open)

- **Found by** the tester of plans. `UPDATE ... SET balance = east.net(balance)` gets 0A000 once `west.fee` writes, although `east.net` calls only `east.fee`.
- **Cause:** `RoutineUsage` estimates a routine's effects from its words, and takes each for every object of that name in any schema. A writing function is unsupported inside `UPDATE`.
- **Test:** `OpenTriggerAndPrivilegeBugsTest`, expected to fail.
