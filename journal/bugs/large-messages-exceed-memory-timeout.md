# Many large statements at once exceeded the wait for memory

- **Found by:** the review of changed tests.
- **Symptom:** 24 clients that each send 12 MB to a node with a 400 MiB heap took up to 20 s. On a slower machine, the last would get 53200.
- **Cause:** Each needs most of the sessions' memory, so they run one at a time, and a wait ends after 20 s. Each held that memory while its
  literal was copied character by character, encoded twice and decoded five times.
- **Fix:** It is copied at once, encoded once and decoded twice. The [limit of 20 s](../../docs/guide/overload.md#memory) stays, since clients can rely on it.
  The 24 took 8 to 10 s on a busy machine. Counting symbols in chunks of characters gained nothing.
- **Test:** `MemoryLimitTest.largeMessagesWaitForMemory`, which has its 24 clients again.
