# ANALYZE waited two minutes for a dead node

- **Found by:** the tester of faults.
- **Symptom:** the node that sampled a table was killed, and the statement got 57P03 only after 120 s.
- **Cause:** only the call to the coordinator ended when its receiver became unreachable; the coordinator's calls waited for their timeout.
- **Fix:** all calls of a collection watch their receiver.
- **Test:** `BlockedWorkTest.analyzeDoesNotWaitForASamplerThatHasCrashed`.
