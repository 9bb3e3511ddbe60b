# A constraint that never took effect declined writes

**Found** by the tester of the operator's tools. During an `ADD CHECK` that failed, a procedure caught 23514 and committed
payments as declined.

**Cause.** Writers reported violations of a shadow's constraints before the job's outcome was known.

**Fix.** Such a write rolls its transaction back, waits for the job and is replayed, or fails with 40001 if output was sent.

**Cost.** A violating write waits for the whole rewrite, as it does in PostgreSQL.

**Test.** `SchemaChangeOutcomeTest.writeThatViolatesAPendingConstraintAwaitsItsOutcome`.
