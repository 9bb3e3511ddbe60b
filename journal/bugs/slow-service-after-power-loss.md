# Half of the operations were missed after a power loss (not reproduced)

- **Found by:** [power-loss runs](../schema-simulation.md#power-loss) on virtual machines.
- **Tried:** `muro check --faults kill-all --seconds 90` on three nodes, which killed all five times. The page cache survived, and the load had no fixed rate.
- **Result:** The check passed. Transfers took at most 2.3 s, but one audit took 23 s.
- **Fix and test:** None.
