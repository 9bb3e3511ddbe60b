# `CREATE TABLE IF NOT EXISTS` created nothing during a rename

**Found** by the tester of the operator's tools, after a client had got 42P01 for the old name.

**Cause.** The name of a rewrite's shadow counted as an existing relation.

**Fix.** A statement that meets a name which only a shadow has waits for the rewrite.

**Test.** `SchemaChangeOutcomeTest.creationWaitsForTheRenameThatFreesItsName`.
