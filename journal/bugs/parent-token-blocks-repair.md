# A group that was split during an outage could not be rebuilt

- **Found by:** a test of `TRUNCATE`, which failed once a site had been down for 20 s.
- **Symptom:** Each change of the new group's voters failed with "new member is silent" until the site returned. The allocator
  splits large groups before it rebuilds them.
- **Cause:** The [parent's token](restart-during-layout-change.md) binds its issuer in the new group. The parent replaced the
  token after 2 s, but never advanced the index above which splits are bound.
- **Fix:** It advances the index when a holder confirms the new token. The old one then lacks a holder for good.
- **Cost:** None.
- **Test:** `SplitDuringOutageTest`.
