# `ADD FOREIGN KEY` accepted violating rows

**Found** by the tester of schema changes, in a statement that also ended a derived clustering path.

**Cause.** The new path gave the referenced table another identifier, and the checker skipped keys whose target it did not
find.

**Fix.** Such a key is checked against the form of its target that readers use.

**Test.** `migration-foreign-keys.sql` in `MigrationAgreementTest`.
