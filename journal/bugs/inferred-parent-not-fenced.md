# An inferred path did not fence its parent

**Found** by the tester of schema changes. After a path was set inside a transaction, an open writer moved a parent row
without its children. Lookups missed them, and a duplicate key was accepted.

**Cause.** The commit fenced the targets of foreign keys, and an inferred key is not among those.

**Fix.** It also fences the target of the parent key.

**Test.** `SchemaChangeOutcomeTest.inferredPathFencesOpenWritersOfTheParent`.
