# An uncoded failure of a detached future halts its node (not reproduced)

- **Found by:** [reading](../client-tls-and-futures.md#futures), after two such cases were fixed.
- **Tried:** Reading the calls of `EventLoop.detach` and the uncoded failures in `muro-replica`, and a check with 90 moves and five kills of all nodes.
- **Result:** No detached future was found that fails with `GroupAdminException`, the uncoded operating error there. No node halted.
- **The log line:** Testers saw "A detached future failed" three times, once for a `GroupAdminException` on a cut-off node; the other stacks were not kept.
  `Futures.logFailure` writes it, and halts nothing. By reading, that one is a size estimate of `LedGroupReporter`, which is repeated when next due.
- **Fix and test:** None.
