# Rows were stored outside their placement constraint

- **Found by:** a review of the documented limits.
- **Symptom:** A batch over a constrained table wrote a customer's name to the disk of a forbidden site. Nor did a constraint cover the counters of sequences, or dropped rows that a snapshot retains. A restore omitted the constraints.
- **Cause:** A constraint named only a table's key spaces. `ChunkStore` has one of its own, in the group with the highest keys. A constraint names sites by identifiers, which a backup could not translate.
- **Fix:** The catalog stores a `KeySpacePlacement` for constrained keys outside tables, and the allocator, forced moves and recovery obey it.

  | Keys | Constraint |
  |---|---|
  | A batch's chunks | They get their own key space, which moves before the first chunk. After the batch it is cleared like a dropped table, since deleted chunks keep their versions. |
  | Dropped rows | From the drop until they are cleared. |
  | Hints, whose files had the values of unique keys at every site | A forbidden site keeps them only in memory, and fetches them again after a restart. |
  | An owned sequence | That of its table. |
  | A restore's rows | Manifests store the names of the sites. The restore reads all catalogs up to its time first, and moves their constrained key spaces. It warns of a constraint that it cannot keep. |

  A dump [still omits constraints](dump-omits-constraints.md).
- **Cost:** Two catalog versions for the start and end of such a batch, and one more for each clearing of constrained rows. A batch over tables with fewer than three common sites gets 22023. A restore reads each manifest twice.
  Before an upgrade is finalized, chunks start at allowed sites, but the allocator does not know their constraint, nor that of dropped rows.
- **Test:** `PlacementConstraintTest`, `HintLoadTest`.
