# Two open differences of logical replication

Both were found by running the same statements with Muro and with PostgreSQL 15.

## A subscription stops at a renumbered identity column

- **Symptom:** after `UPDATE t SET id = DEFAULT` at the source, on a column with `GENERATED ALWAYS AS IDENTITY` that is no key, or whose table is referenced, the subscription stops with P0002. PostgreSQL's subscriber applies it. Nothing is lost.
- **Cause:** `TableStatements` applies changes as SQL, and no `UPDATE` may assign a value to such a column.
- **Workaround, not tried:** make the column `GENERATED BY DEFAULT` until the cutover.
- **Test:** `SubscriptionTest.followsANewValueOfAReferencedIdentityColumn`, an expected failure.

## A foreign key's action ignores the replica identity

- **Symptom:** `ON DELETE CASCADE` deletes rows of a published table that has no replica identity, or whose column list does not cover it. PostgreSQL fails with 55000 or 42P10.
  The stream then describes the table as `REPLICA IDENTITY FULL`, and sends the old row's published columns.
- **Cause:** the binder checks the identity of a statement's own target only.
- **Test:** `PublicationTest.cascadeNeedsAReplicaIdentity`, an expected failure.
