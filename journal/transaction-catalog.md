# One owner of a transaction's catalog

**Problem.** Ten fields in `AbstractTransaction` and `ReadWriteTransaction` described a transaction's catalog, with no state type. Three comparisons
decided whether a definition had changed, each over other parts of a table, and `CatalogReads` guessed the cause of an error from six SQLSTATEs.
Each kind of object without keys had needed its own fixes, and [two](bugs/writer-outlasts-replaced-definition.md) [bugs](bugs/constant-view-blocks-schema-changes.md) were open.

**Design.** `NameResolver` records each lookup, so a statement has its `Dependencies` even if it fails to bind. `Dependency.isUnchanged` is the one comparison.
`TransactionCatalog` has four states, and its comment numbers the protocol's steps. Access control can check the same list at each execution.

| Question | Rejected | Chosen |
|---|---|---|
| What identifies a definition | A version per object. It needs a migration of the stored catalog, absent names have none, and a change of layout would count as one. | Its value in two catalogs, compared only if their versions differ. |
| What a commit validates | All dependencies. Every transfer would need the system group. | Those that may have met no fence. A transfer adds one precomputed hash to a set per statement. |
| Which run-time errors count | All. A procedure that catches 23505 or its own `RAISE` would need the system group. | Those of four classes. Nothing else depends on the SQLSTATE. |
| Which statement has caused a run-time error | The running one. A cursor's functions can run inside another statement. | All so far. |
| The dependencies of a routine, which is bound when it runs | Collecting them during the call, at a cost to each. | Every word of its body, in all namespaces. |
| A binding error before the first statement | Beginning the transaction at the error. The next statement could then not be replayed. | The session keeps the dependencies for each attempt. No replay resolves their conflict, so it tries 3, not 64. |

**Cost.** None that could be measured. Server CPU time per transaction on one node, with 8 pgbench clients on 4 shared cores and Zipfian keys; median and range of 14 alternating runs of 2 s:

| | Before (28b722d7) | With this and the search path (8509afc2) |
|---|---|---|
| Read by key | 20.4 µs (16.6 to 36.3) | 20.8 µs (16.8 to 23.5) |
| Pipelined transfer | 235 µs (134 to 318) | 229 µs (115 to 550) |

**Check.** Nine clients at three sites read a constant view or outlasted an error, and then read a row, while 33 migrations changed both and one site was cut off for 5 s.
None of 482 commits mixed two sides of a migration. After an error, 99 writers saw the migration's row, and none of them committed.

**Limits.** Drop and creation of an equal definition count as no change. A transaction that only reads validates nothing, so after a binding error in its
first statement its snapshot can include the missing object, as in PostgreSQL. The catalog is still one stored value.
