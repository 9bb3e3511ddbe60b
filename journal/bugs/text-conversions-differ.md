# Four small differences of functions and `RETURN`

- **Found by:** the tester of clients.

| Symptom | Cause | Fix |
|---|---|---|
| `concat` and `::name` of an `inet` host had `/32`, and `quote_literal` lacked it. | The output format and the cast to text were swapped. | Each uses PostgreSQL's. |
| `decode` accepted truncated base64, and refused text after the padding. | The JDK's decoder has other rules. | Such text is decoded as in PostgreSQL. [Missing padding stays accepted](invalid-statements-are-accepted.md). |
| `10000 ^ 0.25` had 15 decimals instead of 16. | PostgreSQL takes the scale from a logarithm of about eight digits. | The same estimate. 1,500 random powers agree. |
| A handler caught the conversion error of its block's `RETURN`. | The value was converted at once. | It is converted after the routine's blocks have ended. A scalar in place of a row still fails inside, which the first fix missed. |

- **Cost:** An index on such a power is rebuilt after `--finalize`. A stored check, default or index keeps its old `concat` of an `inet`.
- **Test:** `teller-networks.sql`, `live-functions.sql`, `teller-routine-evaluation.sql` and `InvalidIndexesTest`.
