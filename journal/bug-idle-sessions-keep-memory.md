# Idle sessions make others' large statements fail (open)

- **Found by** the review of documented limits.
- **Symptom:** a statement that fits the memory limit gets 53200 while idle transactions or unread results hold the rest.
- **Cause:** a reservation lasts until its transaction or portal ends.
- **Fix:** none; considered, not built. Ending the holders would fail transactions that succeed today, in favor of a statement that gets a clear refusal. Moving their write buffers, parameters and cursors to disk would need a way to suspend each of them.
- **Cost:** none.
- **Test:** `IdleSessionMemoryTest`, an expected failure.
