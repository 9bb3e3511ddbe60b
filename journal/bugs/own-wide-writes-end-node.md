# Reading a transaction's own wide rows ended a node

- **Found by** the tester of clients.
- **Symptom:** `WITH x AS (UPDATE parent SET u = u + 5000) UPDATE child SET u = u + 5000` over 1,000 parents of 450 kB ended a node with a heap of 400 MiB.
- **Cause:** only stored rows counted towards the byte limit of a round of point reads. The postponed foreign key check looked up all parents in one round,
  which loaded all of the transaction's spilled writes before anything checked the heap.
- **Fix:** own writes count too, and the reads beyond the limit are skipped until the next round (`BufferedRound`).
  A round of many scans had the same mistake, which showed as 53200, and now stops after 16 MiB of own writes.
- **Cost:** more rounds for such reads.
- **Test:** `LargeTransactionTest`'s two cases named `...OfOwnWritesAreSkippedBeyondTheLimitOfTheirRound`.
