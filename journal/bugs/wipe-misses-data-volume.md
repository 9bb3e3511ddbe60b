# `fault wipe` deleted nothing

**Found by** the tester of the operator's tools.

**Symptom.** For a node whose `config.json` names another `data_directory`, the command exited with 0 and left all files.

**Cause.** It derived the path from the node's name.

**Fix.** It reads the configuration, and empties the directory without removing it, since it may be a mount point or a link. `wipe` and
`stop` also found a process only by its pid file. They now fail if the store is still locked, as under a supervisor.

**Cost.** None.

**Test.** `LostDataCommandTest`.
