# An inferred parent cannot be truncated beside a deferred trigger of its child

- **Found by** the tester of the allocator.
- **Symptom:** once the allocator had clustered a table under another, `TRUNCATE` of that parent got 55006 after an update of the child.
- **Cause:** the child gets its own key first, which the check for pending trigger events took for the client's change.
- **Fix:** that check compares the catalogs after this step. A pending event has its row's values, and no key.
- **The same kind:** that copy ran within the statement's transaction, so that it blocked the child's writers and had a transaction's limits. A statement by itself now copies a child of over 1,024 rows online, and then runs again. An open `FOR UPDATE` cursor of the child also missed its transaction's later updates, since it knew the table by its old identifier; it now follows the copy.
- **Test:** `RandomSchemaEditTest.inferredParentIsTruncatedBesidePendingTriggersOfItsChild`, `OversizedStatementTest.largeChildOfARemovedParentIsCopiedOutsideItsTransaction`.
