# A large UPDATE of unique keys got a false 23505

- **Found by:** a review of the documented limits.
- **Symptom:** `SET turn = 3001 - turn` on 30 MB of rows failed with a duplicate key under a memory limit of 24 MiB.
- **Cause:** Rows are written in groups. A group that takes a later row's key is merged with all later groups. If those did not fit, it was written alone.
- **Fix:** A first pass deletes the old entries of the affected indexes and spools the rows again; a second writes them. A key that is then present is a real duplicate.
  Retrying blocked groups in another order was rejected: it ends for a shift, but not for a cycle.
- **Limit:** A shadow or a clustered child needs the old entries during the update, so those statements report 53200.
- **Tests:** `StatementSpillTest.updateThatPermutesUniqueKeysSpills` and the two after it.
