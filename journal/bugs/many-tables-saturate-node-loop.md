# 3,000 empty tables saturated the node loops

**Found** by the tester of limits. With 40 groups, small updates took many seconds.

**Cause.** A leader lists the families for each group's size estimate, and that scanned all tables once per table.

**Fix.** The children of all tables are grouped in one scan. The bug returned once each table had a stored OID, since the search for
a table's placement constraint scanned all objects. Those are now scanned once too.

**Test.** `ManyTablesTest`.
