# A replay saw the `currval` of the discarded attempt

- **Found by** the tester of clients.
- **Symptom:** a posting was committed with a key that no row had.
- **Cause:** the checkpoint did not contain the session's sequence values.
- **Fix:** one checkpoint holds the output, settings, statements, portals and sequence values, for replays and for discarded output.
- **Cost:** one copy of the values in each batch that uses them.
- **Test:** `ReplayedStateTest.replayRestoresCurrval`.
