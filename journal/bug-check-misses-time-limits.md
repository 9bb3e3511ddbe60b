# `muro check` misses time limits

- **Found by:** `muro check`, once it excused only the failures that a fault explains.
- **Symptom:** In most full runs on four cores, a few of about 200,000 calls end late. No run lost an update or gave a wrong answer.
- **State:** Open. The causes below are inferred from the histories and the nodes' logs.
- **Test:** `FaultRoundTest`. A lost update or a wrong answer fails it; a missed time limit is an expected failure.

| Report | Cause |
|---|---|
| `LATE_REFUSAL` after 5.2 to 5.7 s | The statement began 3 s before a partition; see [the lock wait](bug-refusal-after-long-lock-wait.md). |
| `LATE_REFUSAL` after 5.2 s, `LATE_INTERRUPTION` after 1.1 s | The first statements of a node that has just started on saturated cores |
| `LATE_REFUSAL` after 6.7 s, for the catalog's group | Probably a session that joined another's fetch of the catalog, which runs under the other's deadline |
| `CONNECTION_LOST` of `schema-changer` | [A resumed rewrite](bug-slow-index-after-restart.md) after all nodes restart |
| `CONNECTION_LOST` of auditors | Seen only while simulations shared the four cores |

## Runs

Each had `--seconds 340` and all workloads, with all nodes and clients on four cores of a busy machine. Odd seeds use 5 sites of 1 node, and even ones 3 of 2.

| Seed | Build | Reports |
|---|---|---|
| 61 | bd33056f, beside simulations | 10 `UNJUSTIFIED_REFUSAL` ([fixed](bug-stale-snapshot-without-proof.md)), 2 `LATE_REFUSAL` ([changed](bug-late-refusal-after-recovery.md)), 7 audit timeouts |
| 62 | 2fa8e0b7 | 2 `LATE_REFUSAL` |
| 63 | 5996584a | One 40001 of a reader ([fixed](bug-reader-with-missed-catalog.md)), 2 `LATE_REFUSAL` |
| 64 | 5996584a | 19 `LATE_REFUSAL` ([fixed](bug-lease-wait-doubles-refusal-time.md)) |
| 811 | 7d7b3324 | 1 `LATE_REFUSAL`, 1 `LATE_INTERRUPTION`, 1 timeout of `schema-changer` |

Those five lacked the fault `outage-restart`.
