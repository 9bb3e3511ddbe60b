# Foreign keys were checked before the statement's end

**Found by** the tester of transactions; one form was documented.

**Symptom.** 23503 for an upsert whose updated row references a row that it inserts, and for a `WITH` that deletes a referenced row
and inserts it again.

**Cause.** Each group of rows was checked as soon as it was written.

**Fix.** A failed check waits in `PostponedChecks`, and is repeated after each part and at the end. Checks that pass need no
repetition, since a later write that breaks them fails its own check. If a deleted parent returns under another grandparent, its
descendants move there. Children of a changed key stay where they are until another part repoints or deletes them. Foreign keys now store
`RESTRICT`, under which no other row can take over a key; older ones act as `NO ACTION`.

While a clustering path is being rewritten, the shadow's children cannot be found without their parent. A statement that restores
a removed key then waits for the rewrite and is replayed. So does one whose routine reads renumbered children before
their parent has its new key, which a later tester found to get 23503.

**Cost.** A statement that fails with 23503 reads its keys once more.

**Test.** `TellerSqlTest`, script `teller-statement-references.sql`; `ConcurrentKeyChangeTest`.
