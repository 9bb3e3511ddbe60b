# Nodes answered from an outdated catalog

**Found** by the testers of schema changes, clients and histories. After a change had returned, another node gave 23514 for a
dropped check, 22P02 for a new label and 42883 for a new function, also when cut off. Old routine bodies, sequence options
and `pg_catalog` rows were documented.

**Cause.** Only fences told a node that its catalog was old, and these answers arise before any request meets one.

**Fix.** A node holds a lease of 2 s on its catalog, and a change returns only when all nodes have it or their leases have
expired. Statements with routines, sequences or catalog relations, and errors of class 22 or 23 in writers, need a lease from
their transaction's start. Any binding error that depends on the catalog refreshes it.

Reading the version for each such statement needs no wait in the change, but would add a wide-area round trip to every
`nextval` and declined debit.

The first fix missed `to_regclass`, `pg_get_serial_sequence` and casts to enums, as the tester of queries found. The tester of readers
found that its stale notice followed timestamps that wrong clocks had left ahead; it is now at most the wall time.

**Cost.** A change takes one more round trip, or 2.2 s while a node is down. A busy node reads the version twice a second.
Without the system group, such statements get 57P03 unless they allow stale reads.

**Test.** `CatalogLeaseTest`.
