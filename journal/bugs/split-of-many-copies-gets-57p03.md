# Reads got 57P03 during the split of a group with 41 copies

- **Found by** one payday on 41 sites, at 9e4a611e, without a fault. About 30 reads of `products` got "cannot reach a majority" at once.
- **Trigger:** the commits of another table in its group had revoked the 40 read leases, so the allocator split `products` off. The new group had no leader for 0.3 s.
- **Cause:** it is not known why the reads did not wait for that leader. [A block's round](unproven-snapshot-gets-57p03.md) has also missed the new group of a split.
- **Test:** none yet.
