# Reads got 57P03 during the split of a group with 41 copies

- **Found by** one payday on 41 sites, at 9e4a611e, without a fault. About 30 reads of `products` got "cannot reach a majority" at once.
- **Trigger:** the commits of another table in its group had revoked the 40 read leases, so the allocator split `products` off. The new group had no leader for 0.3 s.
- **Cause:** after five rejections a call tried all voters in turn, 41 × 140 ms, and so returned to the unchanged leader only after its timeout.
- **Fix:** in a group of more than three voters, the leader gets every third attempt unless it is silent.
- **Test:** `ManyCopiesSplitTest`.
