# Every setval waited for a removed node

- **Found by:** the tester of membership.
- **Symptom:** once a node that had drawn from a cached sequence was removed, each `setval` took 11 s.
- **Cause:** the counter kept the node among its holders, and `setval` waited for the lease of each holder that did not answer.
- **Fix:** removed members are skipped. They have been silent for longer than a lease.
- **Cost:** a decommissioning waits 11 s for each node instead of 3 s, since the node may have been cut off instead of retired.
- **Test:** `MembershipSimulationTest.setvalDoesNotWaitForTheBlockOfARemovedNode`.
