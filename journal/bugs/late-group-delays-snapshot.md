# A restarted leader delayed a snapshot by 460 ms

- **Found by:** the audit of the project's history. The limit of `LateGroupTest` had gone from 400 to 500 ms of virtual time.
- **Cause:** a group counts as late after 200 ms without service. For a replica that rejects requests, that time ran from the arrival of the first rejection to that of the last,
  so it took four round trips of 80 ms.
- **Fix:** while repeated rejections go on, it runs from the first one at the replica until now.
- **Test:** `LateGroupTest.blockedGroupDoesNotDelayReadersOfOtherGroups`, with 400 ms again.
