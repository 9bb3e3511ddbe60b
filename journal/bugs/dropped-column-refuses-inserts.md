# No insert succeeded while a `NOT NULL` column was dropped

**Found** by the tester of schema changes. In the phase `switched`, an insert got 42703 with the column and 23502 without it.

**Cause.** Writers enforced all constraints of the old form, so that the job could be undone.

**Fix.** A switched job is no longer undone, so writers skip `NOT NULL` and `CHECK` on dropped columns. A transaction that
began before the switch can read NULL in such a column.

**Test.** `SchemaChangeOutcomeTest.insertOmitsANotNullColumnAsSoonAsItIsDropped`.
