# A voter loss during a promotion blocks the group

- **Symptom:** If a voter is lost during the two round trips that promote an unreachable node, the group waits for that voter even after the node returns.
- **Cause:** No route lists the [absent voter](absent-voter-never-counts.md) yet, so it does not request a replica.
- **Fix:** A replica without a leader announces the promotion to that node. It answers with its process identifier if it has never had a replica, and gets a snapshot if the log names that process.
- **Test:** `ReturnedAbsentVoterTest`.
