# Many large statements at once exceed the wait for memory (open)

- **Found by:** the review of changed tests.
- **Symptom:** 24 clients that each send 12 MB to a node with a 400 MiB heap take 19 to 20 s. On a slower machine, the last would get 53200.
- **Cause:** Each reserves most of the sessions' memory, so they run one at a time for 0.8 s, and a wait ends after 20 s.
- **Fix:** None. The refusals that came from [idle sessions](bug-idle-sessions-keep-memory.md) are fixed.
- **Test:** `MemoryLimitTest.manyLargeMessagesWaitForMemory`, an expected failure that depends on the machine's speed.
