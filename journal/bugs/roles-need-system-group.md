# Ordinary roles need the system group for every statement (open)

- **Found by:** a review of the documented limits.
- **Symptom:** While the system group has no majority, every role but the bootstrap user gets 57P03, also for fragments that have one. Only stale reads work.
- **Cause:** A statement needs current grants, so that a revocation applies at once, and their lease comes from the system group.
- **Fix:** Not attempted.
- **Test:** `OpenOutageBugsTest.roleReadsAnAvailableFragment`.
