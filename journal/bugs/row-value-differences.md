# Two differences in row values

- **Wrong answer:** on the nullable side of an outer join, the whole-row value of a matched row is NULL if all its columns are. The value is built above the join, where such a row looks like a missing one.
  A table with a primary key has no such row.
- **Wrong SQLSTATE:** `UPDATE ... SET column.field = ...` is unsupported, but gets 42601 instead of 0A000.
- **Fix:** a primary key column, or else a constant below the join, marks the rows that exist. The parser refuses the assignment with 0A000.
- **Test:** `WholeRowValueTest`.
