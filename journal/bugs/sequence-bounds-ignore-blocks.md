# ALTER SEQUENCE counted reserved values as issued

**Found by** the testers of the operator's tools and of schema changes.

**Symptom.** After 5,000 values, `MAXVALUE 9999 CYCLE` restarted the sequence at 1. A `MINVALUE` above the current value was accepted
and not enforced.

**Cause.** The counter is the end of the reserved blocks, and nothing compared it with the new bounds.

**Fix.** The statement collects the nodes' unused blocks, moves the counter back over those that no issued value follows, and fails
with 22023 if it is then out of bounds. The blocks of a node that has restarted or does not answer count as issued.

A later tester found that `nextval` after a rolled-back `INCREMENT -1` made values repeat. The counter now also keeps the last value
of each definition that a rollback can restore, which continues from the further of the two (`teller-assumptions.sql`).

**Cost.** A round to the nodes that have used the sequence, and one commit.

**Test.** `SequenceChangeTest.newBoundsApplyToTheLastIssuedValue`.
