# A voter loss during a promotion blocks the group

- **Symptom:** If a voter is lost during the two round trips that promote an unreachable node, the group waits for that voter even after the node returns.
- **Cause:** No route lists the [absent voter](bug-absent-voter-never-counts.md) yet, so it does not request a replica.
- **Status:** Open.
- **Test:** `ReturnedAbsentVoterTest`.
