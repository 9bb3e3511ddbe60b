# `ROLLBACK` hung behind PgBouncer (not reproduced)

- **Found by** the tester of clients, once, during node faults.
- **Symptom:** three asyncpg clients hung in `ROLLBACK`, and psycopg got one 26000. The drivers and the pooler were not ruled out.
- **Tried:** nine direct psycopg clients with savepoints and timeouts, through a partition and a kill; none hung. In 2,500 generated
  sessions, every Sync got its ReadyForQuery. By reading, `ROLLBACK` waits only to confirm results of its own batch. PgBouncer itself was not run again.
