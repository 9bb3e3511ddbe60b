# Ordinary roles needed the system group for every statement

- **Found by:** a review of the documented limits.
- **Symptom:** While the system group had no majority, every role but the bootstrap user got 57P03, also for fragments that had one. Only stale reads worked.
- **Cause:** A statement needs current grants, so that a revocation applies at once, and their lease came only from the system group.
- **Fix:** A revocation leaves a fence in every group before it commits. Splits and merges keep a group's fences, so any group whose highest fence is not above a node's catalog proves
  that the node has all revocations (`RevocationLease`). A denial is checked again under the catalog lease, so `GRANT` needs no fence. Earlier releases set no such fence, so a node uses this only once it has read the catalog under protocol version 9.

  | Option | Verdict |
  |---|---|
  | Use cached grants for a bounded time | A returned `REVOKE` would not hold. |
  | Ask a majority of the nodes | A fragment's majority can be a minority of the nodes. |
  | Fence all tables | A password change would abort running loads. The fence covers one key of each group instead. |
- **Cost:** A revocation gets 57P03 while any group has no majority. No design avoids that: the nodes around an available fragment cannot tell a failed system group from one that
  runs behind a partition, so either they refuse roles or the revocation waits for them. A revocation also takes three log entries in each group, and can replay a locking scan that crosses a group's first key.
- **Test:** `RevocationTest`.
