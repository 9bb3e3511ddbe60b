# A stored whole-row value kept its old columns

- **Found by:** the testers of applications, public reports and triggers.
- **Symptom:** after `ADD`, `DROP` or `RENAME COLUMN`, `to_jsonb(t)` in a view or `RETURN` body had the old keys, `CHECK (t IS NOT NULL)` accepted a NULL in the
  new column, and `WHEN ((NEW).amount > 100)` tested another column.
- **Cause:** a view built the row from the columns that its text knew. Checks and triggers stored the row's fields by position.
- **Fix:** a whole row has the present columns (`TableRowBinder`), while fields and stars keep those of the definition. A dump gives added columns unused aliases,
  spells out the stars beside them, and writes renamed fields anew. `StoredRows` adapts checks and conditions with their table. As in PostgreSQL, that validates no row.
- **Test:** `CompositeValueTest`, `DumpRoundTripTest`.
- **Also:** a constructor or literal of the row type in a view follows the columns too (`AddedFields`). So does one in a default, or in another table's check or trigger. A stored trigger of the previous release is adapted when its catalog is read.
