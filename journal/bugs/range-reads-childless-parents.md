# A range of a grandchild's key reads parents without children

- **Found by:** `RowsReadTest`, on a table whose parents mostly had no children.
- **Symptom:** A range, `min` or `max` of the key reads every parent up to the last row that it needs. A writing transaction locks them too. A queue such as TPC-C's `new_order` has this shape.
- **Cause:** The rows are stored under the root's key, so only the parent's primary key index orders them. That index does not say which parents have children.
- **State:** A new table whose primary key is its foreign key, and begins with the root's key, is now left unclustered; see [TPC-C](../tpcc.md). Other shapes are open. A fix needs a global index on the child's key, or a layout that leaves such a table unclustered. `ALTER TABLE ... SET (clustering_path = '')` does the latter by hand.
- **Test:** `RowsReadTest.minimumSkipsParentsWithoutChildren`, an expected failure.
