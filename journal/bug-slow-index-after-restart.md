# An index build is slow after a restart of all nodes during a rewrite

- **Found by:** `muro check`, and the tester who checked recorded histories.
- **Symptom:** All nodes were killed during a rewrite of 100 MB. `CREATE INDEX` on that table then took 31 s instead of 11 s. A later
  run on three busy cores took 53 s, and its audit 4 s. Both succeeded.
- **Cause:** By reading: a table has one rewrite at a time, so the build waits for the resumed one, on JVMs that are still compiling.
- **State:** Open; it needs speed work. It has no test, since no promise limits a schema change's duration. The 20 s that it
  exceeds are the client timeout of `muro check`.
