# Two joins gave no answer in 300 s (not reproduced)

- **Found by:** [a checker](../wrong-answer-hunt.md#runs), once, on an overloaded cluster.
- **Tried:** `muro bench hot-keys` with audits from 5 s after a load of 3 million rows, on five nodes that shared four cores.
- **Result:** All 513 joins were answered correctly, the slowest in 4.4 s.
- **Fix and test:** None.
