# An uncoded failure of a detached future halts its node (not reproduced)

- **Found by:** [reading](client-tls-and-futures.md#futures), after two such cases were fixed.
- **Tried:** Reading the calls of `EventLoop.detach` and the uncoded failures in `muro-replica`, and a check with 90 moves and five kills of all nodes.
- **Result:** No detached future was found that fails with `GroupAdminException`, the uncoded operating error there. No node halted.
- **Fix and test:** None.
