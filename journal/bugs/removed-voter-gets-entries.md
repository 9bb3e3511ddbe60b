# Rows that were written just after a move reached the site that it had left

- **Found by:** the test of placement constraints, which twice found such rows in a forbidden site's log.
- **Cause:** A leader keeps replicating to a removed member for a while, so that it learns of its removal. It sent all later entries too.
- **Fix:** It sends nothing above the entry of the removal.
- **Test:** `RemovedVoterTest`.
