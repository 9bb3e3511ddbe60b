# Terminate was answered with a FATAL error

- **Found by** the tester of clients.
- **Symptom:** half of node-postgres's `client.end()` calls got 08006, which ends a process without an `error` listener.
- **Cause:** the end of the stream behind Terminate was reported as a lost connection.
- **Fix:** 08006 is sent only for a statement that the disconnection cancels.
- **Cost:** none.
- **Test:** `SessionLifecycleTest.terminateGetsNoAnswer`.
