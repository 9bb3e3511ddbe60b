# A second upgrade deleted rows that were loaded before the way back (fixed)

- **Found by** the tester of the operator's tools. After an upgrade, 1,500 wide rows, a crash and a return to the previous release, the next upgrade left none of them, without an error.
- **Cause:** an ingested run's undo record is synced, and its deletion is only in the memtable. The previous release ignores the record, replays the log and goes on. The next start of the new one then clears the range.
- **Fix:** a node ingests runs only if the member record that it starts with has protocol version 9, with which the previous release refuses the directory.
- **Cost:** an upgraded node loads wide rows through the memtables, as the previous release does, until its first start after `--finalize`.
- **Test:** `UnfinalizedUpgradeTest`.
  Its control at version 9 failed in 5 of 65 runs under load. It looked for the ingested file, which RocksDB sometimes rewrote 6 ms later, in a compaction of bottommost files. It now reads RocksDB's log.
