# Idle sessions make others' large statements fail (partly fixed)

- **Found by** the review of documented limits.
- **Symptom:** a statement that fits the memory limit gets 53200 while idle sessions hold the rest. 22 of 24 clients that each sent 12 MB failed.
- **Cause:** a session kept the text of its last statement and its input buffer, and a transaction the parameters of its portals, in the heap.
- **Fix:** after a batch, the buffer shrinks, and a text that has run and parameters move to a spill file if they exceed 256 KiB.
- **Still open:** suspended cursors, unread results and buffered writes keep their memory. Ending their sessions would fail transactions that
  succeed today, and operators have no way to spill from another thread.
- **Cost:** one unsynced write for each such statement, and up to 2,048 open files.
- **Test:** `MemoryLimitTest.largeMessagesWaitForMemory` and `IdleSessionMemoryTest`, whose `suspendedCursorFailsNoOtherStatement` is an expected failure.
