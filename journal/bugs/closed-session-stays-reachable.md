# A closed session kept its memory

- **Found by** the test suite, before any release.
- **Symptom:** after a session had filled the heap with prepared statements and closed, the node kept answering 53200.
- **Cause:** a worker thread keeps the cancellation signal of its last session, and the new `CancellationScope` made that signal refer to the session's settings, and so to all of its objects.
- **Fix:** the session detaches itself from its signal when it ends.
- **Cost:** none.
- **Test:** `MemoryLimitTest.preparedStatementsAreLimitedTogether`, after other tests have started further workers.
