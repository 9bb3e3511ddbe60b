# `muro check` misses time limits

- **Found by:** `muro check`, once it excused only the failures that a fault explains.
- **Symptom:** In most full runs on four cores, a few of about 200,000 calls end late. No run lost an update or gave a wrong answer.
- **State:** Open. The causes below are inferred from the histories and the nodes' logs.
- **Test:** `FaultRoundTest`. Its full round fails on any report under P1 to P4, on `NODE_EXITED` and on XX000. It tolerates `LATE_REFUSAL`,
  `LATE_INTERRUPTION`, `UNJUSTIFIED_REFUSAL`, `CONNECTION_LOST`, `NO_RECOVERY`, any other `UNEXPECTED_SQLSTATE` (such as a reader's 40001, which has
  open bugs) and an incomplete run. Its short run tolerates only `LATE_INTERRUPTION`.

| Report | Cause |
|---|---|
| `LATE_REFUSAL` after 5.1 to 5.7 s | The statement began 1 to 4 s before a fault; see [the lock wait](bug-refusal-after-long-lock-wait.md). |
| `LATE_REFUSAL` after 5.2 to 7.3 s, `LATE_INTERRUPTION` after up to 1.3 s | The first statements of a node that has just started on saturated cores |
| `LATE_REFUSAL` after 5.8 to 8.6 s, for the catalog's group | Probably a session that joined another's fetch of the catalog, which runs under the other's deadline |
| `CONNECTION_LOST` of `schema-changer` | [A resumed rewrite](bug-slow-index-after-restart.md) after all nodes restart |
| `CONNECTION_LOST` of a stale read | **Unknown; possibly a hang.** Both runs of seed 61 had one stale read without an answer for 20 s, at a healthy node, 1 to 2 s after another had restarted. |
| `CONNECTION_LOST` of batch auditors | Not established. They came late in two runs, when the tables are largest, or after all nodes had restarted. |

## Runs

Each had `--seconds 340` and all workloads, with all nodes and clients on four cores of a busy machine. Odd seeds use 5 sites of 1 node, and even ones 3 of 2.

| Seed | Build | Reports |
|---|---|---|
| 61 | bd33056f, beside simulations | 10 `UNJUSTIFIED_REFUSAL` ([fixed](bug-stale-snapshot-without-proof.md)), 2 `LATE_REFUSAL` ([changed](bug-late-refusal-after-recovery.md)), 7 audit timeouts |
| 62 | 2fa8e0b7 | 2 `LATE_REFUSAL` |
| 63 | 5996584a | One 40001 of a reader ([fixed](bug-reader-with-missed-catalog.md)), 2 `LATE_REFUSAL` |
| 64 | 5996584a | 19 `LATE_REFUSAL` ([fixed](bug-lease-wait-doubles-refusal-time.md)) |
| 811 | 7d7b3324 | 1 `LATE_REFUSAL`, 1 `LATE_INTERRUPTION`, 1 timeout of `schema-changer` |
| 64 | 01402755, at first beside another cluster | 3 `LATE_REFUSAL` |
| 61 | 01402755 | 1 `LATE_REFUSAL`, 1 timeout of a stale read |
| 63 | 01402755 | 7 `LATE_REFUSAL`, 2 `LATE_INTERRUPTION` |
| 811 | 01402755 | 1 `LATE_REFUSAL`, 2 timeouts of batch audits |

The first five lacked the fault `outage-restart`.
