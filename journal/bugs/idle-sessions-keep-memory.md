# Idle sessions make others' large statements fail

- **Found by** the review of documented limits.
- **Symptom:** a statement that fits the memory limit gets 53200 while idle sessions hold the rest. 22 of 24 clients that each sent 12 MB failed.
- **Cause:** a session kept its last statement and its input buffer in the heap. A transaction keeps its portals and writes.
- **Fix:** outside a transaction the buffer shrinks, and an unnamed statement of over 256 KiB moves to a file if memory is short.
  A portal that has run drops its parameters. The largest statements needed seven eighths of the soft limit; after a stall of 2 s they may now cross it.
- **Failed attempt:** spilling all large statements and parameters after each batch, with files that the garbage collector closed. The tester of limits
  filled a disk with them under ZGC, and a hung disk delayed a `COMMIT` by 10 s. That was undone. The same tester ended a node with sessions that
  parsed their stored statements again, which now reserves memory as a Parse message does.
- **Second fix:** a session that retains over a sixteenth of the limit gets 53200 for another large portal or statement, once a third of the limit is in use. So one client cannot take what the largest message of another needs.
- **Third fix:** many sessions could each stay below that share, and a client that stopped within a message or a result kept its whole reservation. No
  refusal can reach those. Each account now has a `MemoryOwner`, and a stalled waiter ends the largest idle owners until the rest hold a third of the use.
  That covers portals, results, messages, cursors' operators, read sets and write buffers. Ending only as many as one waiter needs was rejected: each later
  waiter would stall again.
- **Other forms:** small named statements were outside the ledger, and now count for the first session that names them. Counting them for every session
  would charge thousands of tellers for the same few trees. The locks of idle transactions filled a leader's memory; it now releases the largest holders.
- **Explicit locks:** a leader must not take them away, so it sends `ReclaimLocks` to the gateway, and holds the new request for up to 1 s. The gateway aborts the transaction only if it has been idle for 4 s in all groups.
- **Suspended queries:** their tasks at another node had no owner there. Each now has one, which is idle while no task works or waits for memory. Ending it needs no new message:
  the gateway's probe takes it for a lost node, and the query resumes elsewhere at its next fetch.
- **Cost:** an idle session can be ended, after another has waited 5 s. One unsynced write for each such statement, and up to 384 MiB of disk. A hung disk can delay the session's next statement.
- **Test:** `MemoryLimitTest.largeMessagesWaitForMemory`, `idleTransactionsRetainNoUsedParameters`, `readSetsAreLimitedTogether`, `MemoryLedgerTest`, `LeaderMemoryTest`, `ExecutionTest` and `IdleSessionMemoryTest`.
