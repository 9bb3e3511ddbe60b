# An open `INSERT` blocks updates of the rows that it has read (partly fixed)

- **Found by:** a review of the documented limits.
- **Symptom:** Until it committed, `INSERT ... SELECT` blocked all updates of its source, and an `INSERT` with many parents those of its parent rows. PostgreSQL blocks neither.
- **Cause:** A transaction that writes took shared locks on whole rows for its reads.

| Case | Fix |
|---|---|
| Up to 4,096 parents | Presence locks |
| More parents, a large insert that arrives with its commit, and updates of columns that the source query does not read | Column locks. A lock has a mask, and the leader compares a commit's old and new values with the masks of the readers. |
| A temporary target | [No locks](temporary-objects-disturb-others.md) |

A writer's read also names the columns that it will assign. With the test at the commit alone, `DELETE` would pass `FOR KEY SHARE`, and an updater of a copied column would deadlock with a copier that
then deletes its source. That mask is only a hint: `FieldLockSimulationTest` gives wrong ones.

- **Cost:** While a group has such a reader, its leader reads the old value of each write under that lock. A request for a commit's locks carries up to 64 KiB of values.
- **Still open:** A change of a column that was copied into a permanent table waits. It cannot be let through without failing the insert. Let the update commit while the insert is open. A third transaction can then see
  the update but not the inserted rows, which orders it between them, while the insert's old values order the insert first. Readers take no locks, never fail, and may run at a cut-off site, so the insert
  cannot learn that there was none. PostgreSQL records every read, and fails one of the three. Failing the insert instead is what the fix for temporary tables does after a later permanent write, and it needs
  locks for the retry, which steady updates would otherwise fail for ever. A [batch](../../docs/guide/batches.md) keeps these locks short.
- **Tests:** `ReferencedKeyLockTest`, `FieldLockSimulationTest`. `OpenDifferenceTest.insertBlocksNoUpdateOfAColumnThatItRead` is an expected failure.
