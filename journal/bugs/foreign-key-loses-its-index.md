# A foreign key lost its unique index

**Found** by the tester of schema changes. The index could be dropped, and after a new clustering path, inserts got XX000. A
table without a primary key also kept its old name taken after a rename.

**Cause.** The clustered index of a derived path counted as a declared key. The hidden key's index had a fixed name.

**Fix.** Only declared keys can be referenced, and their last index cannot be dropped. A stored foreign key without an index
is checked through the primary key. A hidden key's index gets a free name.

**Test.** `migration-foreign-keys.sql`, `migration-columns.sql`, `DamagedSchemaTest.foreignKeyWithoutAnIndexIsEnforced`.
