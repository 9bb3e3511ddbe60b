# A clean stop gave other nodes' clients 57014 (fixed)

- **Found by** the testers of faults and of membership. During SIGTERM or a rolling upgrade, `nextval`, `ANALYZE` and distributed queries at other nodes got "the thread was interrupted".
- **Cause:** the node interrupted its threads while it still answered its peers, which passed those failures on.
- **Fix:** it closes its peer connections once it has handed over its groups, and before it interrupts anything. Peers then recover as from a crash, whatever the service.
- **Test:** `CleanStopTest`.
