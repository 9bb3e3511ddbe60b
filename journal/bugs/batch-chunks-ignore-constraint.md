# A batch stores rows outside their placement constraint (open)

- **Found by:** a review of the documented limits.
- **Symptom:** A batch over a constrained table wrote a customer's name to the disk of a forbidden site. Nor does a constraint cover the counters of sequences, or dropped rows that a snapshot retains. A restore and a dump omit the constraints.
- **Cause:** A constraint names a table's key spaces. `ChunkStore` has one of its own, in the group with the highest keys.
- **Fix:** Not attempted.
- **Test:** `OpenSecurityBugsTest.batchStoresNoRowAtAForbiddenSite`, for the chunks only.
