# A constraint with a long generated name could not be dropped

**Found** by the tester of the operator's tools. `DROP CONSTRAINT IF EXISTS` succeeded and left it enforced. The same tester
saw a foreign key between different enums accepted, and a check with the name of a key.

**Cause.** Identifiers were cut to 63 bytes, but generated names were not. Key types were compared by kind, and keys were
missing from a table's constraint names.

**Fix.** Names are shortened by PostgreSQL's rule, and a stored long name matches its first 63 bytes. The other two
statements fail with 42804 and 42710.

**Test.** `migration-columns.sql` and `migration-foreign-keys.sql` in `MigrationAgreementTest`.
