# One session can exhaust the heap of its node (open)

- **Found by:** the tester of resource limits.
- **Symptom:** A node with a small heap exits with `OutOfMemoryError` in each case below. With a large heap, the first two
  still end it, the next two get 53200, and the last two were not run.
- **Cause:** Each case allocates memory that the ledger does not count.
- **Fix:** None was attempted.
- **Test:** Expected failures at small scale: `ExpandingValueTest` for the first two cases, and `SavepointMemoryTest`. The
  other three cases have none.

| Trigger | Cause |
|---|---|
| A row of 200 `char(10000000)` values | `Values.estimateHeapBytes` omits the padding that the output creates. |
| A cast to text of an array with 2,000 references to a string of 1 MB | `ArrayText.format` checks no length. |
| A cast to `jsonb` of an array of 8 million numbers | `Json.parse` checks the length of the text, but not the size of its tree. |
| `split_part` of a text with 8 million fields | It creates every field. |
| About 3,800 savepoints, each with an update of one row of 100 KB | `UndoLog` keeps each replaced write, whose size `WriteBuffer` releases. |
| About 520 distinct queries of a view with 5,000 constants | `StatementCache` weighs an entry by its text, not by its plan. |
