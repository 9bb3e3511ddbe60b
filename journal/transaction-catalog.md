# One owner of a transaction's catalog

**Problem.** Ten fields in `AbstractTransaction` and `ReadWriteTransaction` described a transaction's catalog, with no state type. Three comparisons
decided whether a definition had changed, each over other parts of a table, and `CatalogReads` guessed the cause of an error from six SQLSTATEs.
Each kind of object without keys had needed its own fixes, and [two](bug-writer-outlasts-replaced-definition.md) [bugs](bug-constant-view-blocks-schema-changes.md) were open.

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

**Limits.** Drop and creation of an equal definition count as no change. A transaction that only reads validates nothing, so after a binding error in its
first statement its snapshot can include the missing object, as in PostgreSQL. The catalog is still one stored value.
