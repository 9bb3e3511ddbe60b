# A repair copied an open transaction's rows to a forbidden site (fixed)

- **Found by:** a reviewer as a lead; then shown on real processes.
- **Symptom:** one transaction created a table with allowed sites and loaded it, as `pg_restore --single-transaction` does. A node of its group was decommissioned meanwhile. The repair copied all rows to a forbidden site, and moved them back after the commit.
- **Cause:** the allocator took constraints only from the committed catalog, while a bulk load stores its rows before the commit. The same held for the new key spaces of a `TRUNCATE` or an index, and for a move of another table's group that held them.
- **Fix:** the holder of the catalog's lock stores those key spaces' allowed sites in the system group (`UncommittedConstraints`), and waits until the allocator has read them. Repairs choose among those sites, and each step of a move checks them.
  The transaction renews the record every 10 s and deletes it at its end. The allocator ignores one that it has seen unchanged for 60 s.
- **Rejected:** a record that lasts until the catalog's next version. After a crash of its node, it could block a repair or a decommission for ever.
  Showing them to the whole search, which then split them off a shared group. That released the transaction's locks, and on real processes its commit got 40001 a minute later.
- **Cost:** a statement that gives a table with allowed sites new key spaces takes one more commit and one more request. Until its transaction ends, a move of a shared group to a forbidden site fails. An allocator on a node of protocol 8 ignores the record.
- **Test:** `UncommittedConstraintTest`.
