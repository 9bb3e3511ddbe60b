# Float functions that agree on all machines

**Problem.** `exp`, `ln`, `power` and the trigonometric functions called the host's C library. An index stores their results, so a node with
another library, or with a CPU for which glibc selects other code, would miss entries. This was read from the code, not reproduced.

| Option | Same everywhere | Differs from glibc 2.36 |
|---|---|---|
| The C library | No | Never |
| `Math` | No: its specification allows intrinsics that vary with the CPU and the JIT tier | Not measured |
| `StrictMath` | Yes | `exp` 9.8%, `pow` 9.8%, `ln` 5.0%, `sin` 3.4%, `atan2` 18%, `cbrt` 48%; even `exp(1)` |
| Double-double arithmetic, rounded once (chosen) | Yes | `exp` 0.08%, `pow` 0.08%, `ln` 0.03%, `sin` 0.15%, `tan` 0.25%, `atan2` 0.09%, `cbrt` 0 |

The shares are of 300,000 arguments between 0 and 20 for each function. With 300,000 random bit patterns more, no result was further than one unit in the last place
from glibc's (two for `log10`). glibc rounds almost correctly, except in `cbrt` and `log10`, so those two follow its formulas instead.
A call took 0.4 to 1.3 µs on a busy machine. No teller statement uses them; tables of constants would shorten the series.
