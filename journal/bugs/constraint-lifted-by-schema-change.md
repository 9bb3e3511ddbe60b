# Schema changes stored a constrained table at forbidden sites

- **Found by:** three testers of the operator's tools, one form each.
- **Symptom:** After `RENAME TO`, repair copied the table to a forbidden site. A child's own `min_copies` lifted its parent's
  allowed sites. A new clustering path wrote all rows to a forbidden site. The new test showed the same for global indexes,
  `TRUNCATE`, bulk loads and new child tables.
- **Cause:** Constraints lay in the allocator's policy under the table's name, out of reach of schema changes. Only the nearest
  one counted. New key spaces began in whichever group owned their range, until the allocator moved them.
- **Fix:** Constraints are objects of the catalog (`TablePlacement`), so a rename moves them atomically, and a table that leaves
  its parent keeps them. Those of a table and its ancestors are intersected. `AllowedSitePlacer` moves new key spaces before
  anything writes to them. The first node that reaches the system group migrates stored constraints.
- **Cost:** A schema change of a constrained table can wait for a split, a copy of an empty group and a merge. `set_constraint`
  waits for open schema changes, and refuses a contradiction.
- **Test:** `PlacementConstraintTest`; `UpgradeTest` covers the migration.
