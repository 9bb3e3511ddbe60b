# A check reported one unexplained `CONNECTION_LOST` (not reproduced)

- **Found by:** [an early check](../promise-check.md#can-it-fail) of a build with planted bugs.
- **Tried:** One `muro check` of 42,761 calls, with five kills of all nodes and no other fault.
- **Result:** It reported no such anomaly.
- **Fix and test:** None.
