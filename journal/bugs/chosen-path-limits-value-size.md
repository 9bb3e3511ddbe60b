# A path that the allocator chooses limits a column's values

- **Found by** the tester of the allocator.
- **Symptom:** an `UPDATE` that stored 22 KB in an unindexed column got 54000 once the allocator had clustered the table by it.
- **Cause:** every column was a candidate, and a path's whole value is part of the key.
- **Fix:** a candidate has a type of bounded length, a B-tree index or a foreign key.
- **Cost:** an unindexed `text` column no longer makes rows local by itself. `varchar(n)` up to 512, an index or `clustering_path` does. Paths that were already chosen stay.
- **Test:** `DesignSearchTest.tableIsNotClusteredByAColumnWhoseValuesCanExceedAKey`.
