# Fixes by release

The bugs that each release fixed, one line for each kind. [bugs/](bugs) has their causes.

## 0.6.0 (c18afc5e)

### Lost data

- Dropping a schema or a temporary table under which another table was clustered ended the nodes for good. Such a cluster or backup now starts, and rewrites those tables by itself.
- A restore's paused former owner could empty the restored tables, with later commits.
- Two concurrent `cluster remove` commands could take a group's majority.
- `backups expire` could delete the only good snapshot beside another cluster, another expiry or a restore. A location could get two keys.
- An archive showed `running` while its times could not be restored: after its directory was absent, after `muro recover` or a cancel, or with a hung write. A stalled or paused archive now continues by itself, without a gap for up to a day.
- `backups verify` and `restore` missed a lost manifest, and a snapshot reused a damaged file. `restore --at` refused the times that `backups list` prints.
- A backup lost the rows of a bulk-loaded table that was truncated or dropped while it ran.
- `muro recover` did not report tables whose rows a lost migration had copied, or violated checks.
- Cascades deleted rows that `RESTRICT` protects or that their statement had inserted, and could move a row to another parent. Actions, checks and `AFTER` triggers now run in PostgreSQL's order.
- `ON CONFLICT DO NOTHING` omitted rows whose key a trigger had freed. A change that a trigger skipped suppressed the row's next one.
- A running `COPY` bypassed a new trigger. A layout change that had waited for a migration could slice a table by a dropped column.
- `pg_dump` failed after `DROP COLUMN`, and its dumps restored without some tables, functions and grants. For delegated grants, a superuser can now run `SET SESSION AUTHORIZATION`.
- A row limit committed only a part of an `EXECUTE`. `HEADER MATCH` accepted an empty input.
- Composite literals ignored the session's time zone, date style and clock. A prepared row parameter kept its table's old types.
- `DISABLE TRIGGER ALL` left cascades on.
- `pg_restore --jobs` of a Muro dump could fire triggers for restored rows and lose foreign keys.
- After `muro recover`, a running restore could succeed without its rows, and a finished one could run again and overwrite the database. `restore --table` copied a lost table without an error.
- `muro recover` served copies from before or during a restore, with missing rows or those of a dropped table. It could also run a cancelled or finished batch or restore again.
- `cluster upgrade --absent` could give up a group's majority. A dump could not restore a table with a temporary type, which now moves to `public` when its session ends.

### Security

- Any role could become a superuser: a `SECURITY DEFINER` trigger function ran as the bootstrap user, and a referential action's defaults and checks as the deleting role.
- `RESET SESSION AUTHORIZATION` kept the role, and a later error in the pipeline undid `DISCARD ALL`.
- Errors showed unreadable values, and the SCRAM salt whether a role exists. `pg_has_role` and `has_*_privilege` ignored a `REVOKE` in an open transaction.
- The audit log had the passwords in `DO` blocks, routines and batches. It lacked some denials, and did not count what a full disk lost.
- A job's record has the backup key and the S3 credentials only encrypted. `restore --table` grants nothing.
- Clients without a login could exhaust a node's memory or block its HTTP port. A role without grants could fill the catalog, abort other transactions, or block `REVOKE`.
- A removed node had the superuser's password. Nodes now store a verifier, which `muro cluster verifier` prints.
- Placement constraints cover a batch's chunks, retained dropped rows, owned sequences, hint files and jobs' errors. A restore keeps them by site name, and warns of those that it cannot keep.
- `pg_dump` omitted placement constraints, and a restore could move keys to a forbidden site.
- `restore --table` keeps the allowed sites, and a restore omits uncommitted bulk loads. Repairs and moves obey the allowed sites of a table that an open transaction has created or truncated.
- A `DO` block or a request of several statements that created a table could read the rows of a concurrent migration's new table, or store its rows at that table's sites.
- `muro cluster replace-key` revokes a leaked node key.
- The audit log keeps statements of up to 1 MiB, marks cut fields, and syncs after commits. Failed logins no longer displace schema changes.

### Wrong answers

- `SKIP LOCKED` returned rows whose outer join had gained a match, and skipped updated rows that nobody had locked.
- After an advisory lock, a function or a block missed the previous holder's rows and tables.
- Flyway applied a migration twice if it replaced a function: its history row got 40001.
- Dumps and `ALTER COLUMN TYPE` changed the types of constants, a view's columns, the positions of `OUT` parameters, and variadic calls.
- Row values kept old columns and types, were rounded in arrays and set operations, or ignored NULL. Views resolved their types and functions again.
- Sequence values repeated after a batch's unknown outcome, and after a restore into an emptied cluster, which also skipped later batches as complete.
- A cancelled batch kept its locks, and could still commit a chunk. A batch of whole rows read other columns after a migration.
- Triggers saw a wrong depth, parent or constraint name. `SET CONSTRAINTS` ignored the schema, and a point update skipped a `NOT VALID` check.
- `restore --table` used today's types. A scrub skipped Bloom filters.
- Each `FETCH` from a stale cursor has its notice. A TLS client's `close_notify` cancels its statement. The console's Terminate could end another session.
- `FOR UPDATE`, `FOR SHARE` and `LOCK` outlast older transactions, leader changes and moves. A holder that loses a lock gets 40001. `LOCK` also locks in a read-only transaction.
- The validation of a filtered scan missed the versions of overlapping deltas. An advisory lock passed on before a commit with 40003 was decided, and did not fence `setval`.
- Cursors ignored later settings, and PL/pgSQL read time literals at each call. `interval day` and the other field restrictions were lost.
- A rolled-back `ALTER SEQUENCE` kept its transaction's `setval`. A clean stop skipped sequence values.
- Recreated objects had their predecessors' OIDs, and two types could share one. Overloads, and the common type of `char` and `name`, differed from PostgreSQL's.
- Views, defaults and indexes could change their meaning in a dump or a column change: through row literals, domains, or an overload of a built-in function.
- A repeated `muro recover` skipped the first one's checks, and a sequence of several tables could repeat values afterwards.
- Of several violations, statements and `COPY` report PostgreSQL's. An oversized parameter fails even if no row gets it. Equal `UNIQUE` clauses make one constraint.
- On busy cores, a scan could keep returning a row's old value after its update had committed. Stored rows were intact.
- A `FOR UPDATE` cursor returned unlocked rows after a lock timeout under a savepoint. A locking clause could weaken that of its subquery.
- What a transaction had read of the catalog under an undone schema change was not validated.
- A resumed batch stored values of an enum or composite type's earlier definition. A job turned every raised SQLSTATE into P0001.
- Regular expressions with back references agree with PostgreSQL's. A SQL routine of 0.4.0 keeps reading time literals in its caller's zone, unless 0c2ac4b6 has stored it since.
- The catalog lists aggregates, window and set-returning functions, its own row types, indexes and views, and each index as declared. `has_function_privilege` and `pg_typeof` follow schemas and the search path.
- A block could commit after it had seen both its old rows and a migration's new definitions.
- `concat` and `quote_literal` of an `inet`, the scale of fractional powers, and errors in the conversion of `RETURN` agree with PostgreSQL's.
- The console marks missing nodes and a paused page, names the blockers of schema changes and advisory locks, and lists a fragment's own moves. Its percentiles are within 5%.

### Crashes, hangs and false errors

- A failed `COMMIT` or a denied statement kept the catalog's lock.
- Cursors, settings under savepoints and many readers of `information_schema` could end a node. They now get 53200.
- A batch, or a load of wide rows, could fill the disks. A commit of over 256 KiB now counts against the disk budget.
- A computing batch or a hung backup directory stopped a node's sequences. A job that cannot advance shows its error in `muro.jobs`.
- A restart of all nodes, one from a copied directory, blocked for good if another had missed a split.
- One statement or `json` value stopped all automatic rewrites, and tables that were found through `search_path` got none.
- `ANALYZE` waited for a dead node, `setval` for a removed one, and a restore for a failed load. A client that connected while a node restarted itself got no answer.
- A clean stop gave other nodes' clients 57014. A node that gets SIGTERM first transfers the groups that it leads.
- `restore`, `add-node` and `run_batch` can be repeated. `backups expire` works on a full file system. `cluster upgrade` fails if it has nothing to do but the cluster needs a rolling upgrade.
- Certificates with Ed25519 or RSA-PSS keys work, and an expired one does not replace a valid one.
- asyncpg reads and sends composite values. A read-only transaction can write to temporary tables.
- Ordinary roles got 57P03 while the system group had no majority.
- Without a fault, 57P03 came from a bulk load on a slow link, a leader that answered late, a large cascade, or many reads of wide rows. Huge numbers in a filter blocked a node.
- `pg_restore --jobs` got 40001. A deadlock of session-level advisory locks lasted 70 s.
- Writes to self-referencing tables spill. `ROLLBACK TO` undoes writes of any size, and many single-row statements no longer get 54000.
- A reference to a unique index, or a large insert, no longer waits for updates of the parent's other columns. `lock_timeout` in a batch fails the statement that waits.
- A reader outlasts a lost node during a varying result, and a drop of its table while it is cut off. A cut-off site serves stale reads after a restart.
- A move outlasts the loss of a voter during its copy. A group without a leader no longer fills the disks, and a leader with intermittent stalls gives up its groups. `DROP TABLE` works on full disks beside a slice change.
- `decommission` stopped its node although the others lacked a quorum. A restore accepts a cluster whose roles were all dropped.
- Indexes from a PostgreSQL dump match queries and `ON CONFLICT`. A subquery no longer fails for discarded rows. A schema without `USAGE` is skipped in the search path.
- Temporary objects, undone schema changes and a role's own password block no other schema change. Filling a temporary table blocks no writer.
- After `--finalize`, `FOR KEY SHARE` and the source of a modification wait only for the columns that they read. A hot row that is locked from a distant site commits about twice as often.
- After `--finalize`, groups commit at round trips of up to 5 s. They also elect a leader if all their disks are slow.
- A slow leader no longer causes 57P03 later in a transaction, and a stale read gets its 57P03 in time. Readers outlast 16,384 schema changes, and a result with `random()` a lost node.
- A failed revocation locked out roles in a later outage. A login gets 57P03 instead of 28P01 while its node's roles may be outdated.
- Idle explicit locks and suspended queries no longer cause others' 53200. A vanished client's running statement ends. A cached sequence takes no wide-area trip after an idle time.
- `TRUNCATE` works on nearly full disks. A rewrite outlasts a clean stop of its session's node, and an index whose rebuild a restore cancelled is rebuilt.
- The nodes serve at once after `cluster upgrade --absent`. Concurrent decommissions keep a majority, and an interrupted join can be repeated.
- A stable function can call a writing one, and a computed array can be cast to `interval day[]`. A dump keeps `IS TRUE` and its like in an index.
- What a trigger's `WHEN`, a check or an index names cannot be dropped without `CASCADE`. The statistics of `ANALYZE` reach all nodes at once.
- Many sessions with a few cursors each, or the statistics of a table with many columns, could end a node. Above 100 columns, statistics are now coarser.
- A writing `WITH` of wide rows, and a query that lost a node after millions of rows, got 53200. A short lack of memory multiplied the duration of audits after a restart.
- A transaction of over a minute got 40001 after a split or a change of leader. A lock waiter got 57P03 in an ordinary failover.
- An index build waited without a bound for an idle writer, and a wide `COPY` for an open migration. A failed migration's retry blocked queries.
- An undone `ALTER TABLE` releases its row locks. A lock holder outlasts a change of a view or referencing table, and a routine's schema change that of an unrelated table.
- Definitions accept day-first dates under `DateStyle` DMY. With many schemas, a write with a trigger no longer binds for seconds.
- An interrupted `decommission` can be repeated with most of the members that stay. A restore that runs during a rolling upgrade keeps the way back open.

## 0.5.0 (0c2ac4b6)

### Lost data

- The schema in `schema.table.column` was ignored, so a subquery could take an inner table of that name or alias, and an `UPDATE` or `DELETE` could change the wrong rows.
- `muro cluster upgrade` refuses a node that has the data directory of another cluster or a diverged clone, also one of 0.2.0 or 0.3.0.
- `muro recover` reports each table's loss window and starts a new cluster, so every remaining copy serves, and returning nodes cannot undo later updates.
- A cluster no longer accepts a clone's data directory, and nodes without their volumes never form a second cluster.
- A corrupt or unreadable block on a leader let an `INSERT` or `COPY` of over 128 rows overwrite an existing row on every replica. A read that fails with `EIO` now starts the same repair as a checksum mismatch.
- A corrupt or copied node [keeps its data](../docs/guide/repair.md#corruption) until each of its groups has a current, undamaged majority without it.
- A machine that is restored from an old image can no longer recover with a token that an operator's override has bypassed.

### Wrong answers

- A stale read near its `muro.max_staleness` could report a time after an unacknowledged commit that it lacked.
- A reader whose first statement fails for a missing name or enum label keeps that snapshot after `ROLLBACK TO`.
- After a recovery, a table whose copy lacks a rewrite fails with XX001 instead of missing rows, and a running `CREATE UNIQUE INDEX` is cancelled instead of accepting duplicates.
- A writer that has rolled back or caught an error gets 40001 if a migration removes the error's cause before it commits, also for an error in its first statement.
- [Sequence values ascend across the cluster](../docs/reference/sequences.md) unless the sequence declares `CACHE` above 1. `pg_sequence` shows `CACHE`, and `ALTER COLUMN ... SET CACHE` changes it.
- `nextval` of a computed name no longer finds a sequence from after the transaction's snapshot, and `((b){1,1}?)c*` is greedy as in PostgreSQL.
- Names follow `search_path`. An empty path no longer finds or drops a user's table, and a user's `pg_tables` no longer hides the system's.
- Regular expressions and `SIMILAR TO` know the letters, spaces and case of all scripts. `pg_database` reports the locale C.UTF-8.
- `exp`, `ln`, `power`, `cbrt` and the trigonometric functions give the same result on every node, so an index on them finds its rows.
- A `regclass` literal in a check or default follows its table's rename, instead of denoting a new table of the old name.
- A `RETURN` body keeps its tables, columns, overloads and time literals. What it or a parameter's default uses cannot be dropped without `CASCADE`.
- `ntile` starts at the first row whose argument is not NULL, and an infinite `RANGE` offset from an infinite key includes all numbers.
- A PL/pgSQL expression with a subquery sets `ROW_COUNT`.
- `date`, `timestamp` and `timestamptz` have [`infinity` and `-infinity`](../docs/reference/types.md#infinite-dates-and-timestamps). `WHEN OTHERS` used to undo a block that read one.
- Interval units without a number, the position of `ago`, negative Julian days in `to_date` and zones in `make_timestamptz` follow PostgreSQL. Write `'1 second ago'` for `'1 ago'`.
- Writers that update or lock one row before an ordered `nextval` [wait for each other](../docs/reference/sequences.md) and commit in the order of their values.

### Crashes, hangs and false errors

- A slow or unavailable group no longer delays the first query of transaction blocks that don't read it.
- With three sites of which one is down, a group keeps serving if a second voter's process restarts. If its machine reboots in the first 60 s instead of 20 s, the group [waits](../docs/reference/guarantees.md#restarts-that-must-wait).
- Short overwritten or dropped values stayed in the store until their row's next write, and an idle node never freed a dropped table's space. Both are now [removed in the background](../docs/internals/storage.md#deleted-values).
- `COPY` [separates the documents](../docs/internals/layouts.md#column-groups-and-slices) of an empty table. Index builds overlap their commits.
- A group is split during overlapping large transactions. Loads [slow down](../docs/internals/storage.md#back-pressure) for compaction and lagging voters, and loads and snapshots [stop before the disk is full](../docs/guide/repair.md#full-disk).
- An idle node's Raft log no longer keeps deleted values. It keeps entries for an absent follower for [at most 6 hours](../docs/internals/replication.md#log-files).
- Connections, spill files and table files share the [descriptor limit](../docs/guide/overload.md#file-descriptors), so they can no longer end a node.
- Nodes redial with backoff and bounded handshakes, so a large cluster on slow machines forms. Above 128 nodes, occasional messages [need no connection](../docs/internals/networking.md#connections) of their own.
- The system group of a cluster of eight or more sites restarts with three quarters of its nodes, and a new cluster starts once its initial voters run. No restart waits for a node that is only receiving a copy.
- A constrained table keeps serving if a voter that missed the placement of its new keys returns as another is lost.
- A group keeps serving if a voter restarts from 3 s after the loss of another, if a cut-off voter returns as another is lost, or if a wall clock steps during a reboot. That needs a running node in a third site.
- Groups commit at round trips of up to 1.5 s. A restarted node votes one second later than before.
- A follower that reached a split late received snapshots of rows that it already had.
- A `regclass` literal in a check or default no longer fails a write or `ALTER TABLE` with 0A000.
- A name in a missing schema gets 3F000 as in PostgreSQL, and `IF EXISTS` skips it.
- An open writer that has read a view without tables delays only the changes of that view.
- A duplicate key in a bulk `COPY` or another staged commit gets 23505 instead of 40001.
- A large `UPDATE` that permutes unique keys no longer gets a false 23505 when memory is short.
- A subquery can read an outer `json` column or contain an aggregate of the outer query, and a primary key beside `ROLLUP` groups its table's columns.
- System columns, missing catalog columns, row types, reading a sequence, and more of PostgreSQL's functions get 0A000 instead of the error for a misspelled name.

## 0.4.0

### Lost data

- `ROLLBACK TO` and exception handlers no longer empty a later table, store an empty row or halt a node.
- Partial indexes no longer disable foreign keys. Rewrites verify checksums, and fail on orphans instead of dropping them.
- A schema change that clients can see is never undone, and one in a failed transaction is never applied.
- `ROLLBACK TO` works after a cancellation or a timeout. Where an error aborts a transaction with savepoints, its next statement and its `COMMIT` fail, so Django's outer `atomic()` raises. The limit of savepoints is 10 million.
- No command tag precedes its write's failure. `= ANY (ARRAY(SELECT ...))` compares all elements.
- A data directory records its node and cluster, a replaced host's old process is refused, and a node that has joined a cluster never creates another.
- A snapshot that loses a file is repeated. A group that has lost most of its disks waits for an operator. `/ready` waits until a wiped node has caught up.
- A node that has lost log segments, or holds updates that a forced recovery abandoned, quarantines its data.
- Restored former replicas cannot revive a moved group. `--accept-data-loss` keeps last copies, leaves one leader for each key, and follows an abandoned merge or move; repeat it until no group is listed.
- A group keeps three copies in clusters of fewer than three sites too.

### Wrong answers

- A join that spills under memory pressure no longer loses rows.
- Routines and cursors see the same rows as in PostgreSQL. Writing functions run only for the rows and branches that need them.
- Row counts, declines and `FOUND` agree with the transaction's other results. A replay restores `currval`, and parameters follow a migration.
- `setval` reaches every node or waits 11 s. `ALTER SEQUENCE` continues from the last issued value.
- Existing rows get the default of `ADD COLUMN`, and views keep their meaning. A write that violates a pending constraint waits for its outcome.
- Routines, sequences and `pg_catalog` follow every change that has returned. A schema change takes 2.2 s longer while a node is down.
- `ROLLUP`, mixed types, floats, intervals, templates, regular expressions and `jsonb` subscripts follow PostgreSQL more closely. `current_setting` works in reads at other sites.
- `pg_catalog` and routines follow the transaction's snapshot. The text in `pg_views` keeps the view's meaning.
- Float functions, back references, early zone histories, `currval` and `lastval` follow PostgreSQL. pgjdbc keeps a `DateStyle` option.
- After `--accept-data-loss`, no node keeps an abandoned catalog, split or sequence block, and indexes agree with their tables. An open transaction uses a restarted sequence's new counter.
- A stale query does not mix an old catalog with new rows. A transaction does not miss the parent of a row that it has inserted.
- A locking cursor omits rows that its transaction has changed. A failing statement has no effects for rows after the invalid one. A lack of memory gives no 23503.
- Identifiers are cut at 63 bytes; longer stored names keep working. Result columns name their table. A table keeps its OID when it is renamed.
- `search_path`, `pg_typeof`, `"char"`, `to_json` of an `oid`, `TZ`, `RANGE` frames and repeated grouping keys follow PostgreSQL.
- `indkey::int2[]` starts at subscript 0, and the columns of a table without a primary key have consecutive numbers.
- Stale reads report a right time after corrected clocks and restarts. The last of repeated startup options wins. `row_predicate` selects its fragment's rows.

### Crashes, hangs and false errors

- Large defaults, large `jsonb`, long keys, wide rows, correlated subqueries and thousands of tables no longer end or stall a node.
- Timeouts, cancel requests and disconnections reach waits and long computations. Long statements do not stop other sessions.
- A full or hung disk, a fast wall clock, a one-way link failure or a restart during a rebuild no longer stops service.
- A rewrite of a child table does not stop updates of a hot parent. The allocator rewrites no table that has a row with over 10 writes/s.
- Readers and `COPY TO` keep their snapshots through schema changes, moves and another site's return. Lock waiters get no 57P03 at a change of leader.
- Huge values, many savepoints, large plans and large enums no longer end a node. A join with one very large key spills. A group without a leader does not retain the log.
- A timeout under a savepoint releases the statement's locks. Handlers catch `query_canceled`. Routines run in read-only transactions until they write.
- Readers outlast a partition of 30 minutes, during which old versions are kept, and mostly a node that is lost after the first row.
- Running statements wait for memory. Windows, `RETURNING` and upserts spill. A transaction that has read over 8 MiB survives a change of leader.
- A reader whose first query was cancelled outlasts schema changes.
- Increments stay deltas during a rewrite. An index build does not wait for a layout change that a restart resumed.
- A node starts after any number of corruptions. A site's restart does not merge its region with another. A vanished client loses its locks after 4 to 9 s.
- asyncpg works with enums, and SQLAlchemy reflects tables.
- Timestamps with `America/*` zones and `"public"."type"` are accepted, and more `pg_dump` output restores.
- psycopg 3 over TLS, node-postgres and asyncpg's pool work. IPv6 hosts start. `muro plans` and `muro tpcc` take `--cluster`.

### Security

- The HTTP port limits connections, header bytes and time.
- The admin token is accepted only from the node's machine. The values of dropped columns are erased. A removed voter gets no later rows.
- A placement constraint holds through renames, rewrites, new indexes and `TRUNCATE`, and combines with those of the table's ancestors.
