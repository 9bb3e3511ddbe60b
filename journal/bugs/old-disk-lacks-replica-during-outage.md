# An old disk during an outage blocks the newer groups

- **Symptom:** One site is down, and another restarts with an old disk. Some groups have no leader until the first site returns. `muro check` starts it after 15 s, so this appears as an outage of that length.
- **Cause:** The disk predates a split or a move, so it has no replica of the group that could redeem its token. Without a leader, a voter got a replica only once all voters had confirmed it.
- **Another cause of that symptom:** On saturated cores, the start of the process alone [takes as long](check-misses-time-limits.md).
- **Fix:** A holder of the node's token sends it a replica. The token shows that the node has worked only with its holders, so the group has not moved. The new replica recovers as any other does,
  so a token that was revoked at its witness still makes it wait. A majority of the system group's nodes must confirm the route, as before.
- **Test:** `OldDiskDuringOutageTest`, of whose 12 seeds 11 fail without the fix.
