# A batch issued committed sequence values again

- **Found by:** a review of the code, and then the tester of privileges.
- **Symptom:** after a chunk's commit ended with 40003, its sequence values were issued a second time.
- **Cause:** `ChunkWorker` had its own rule for replays, which included all of class 40. A replay gives the failed attempt's values back, although that attempt had committed.
- **Fix:** sessions and chunks share `FailureKind.permitsReplay`. After any other error, a later step starts from the stored chunks and reuses nothing. Like a session, a chunk also confirms
  its reads before it reports an error of the data.
- **Test:** `BatchSimulationTest.chunkWithUnknownOutcomeKeepsItsSequenceValues`.
