# Deadlines of allocator tests had been extended

- **Found by:** the auditor of the history.
- **Symptom:** with the original deadlines, a displaced region got its new copy after 10 s instead of 8, and a slice was not
  chosen in 60 rounds. Dropping copies in 30 s and clearing a mirrored span in 100 ms held.
- **Cause:** every early repair waited 3 s for the leader's utilization to show, even if the copy takes a fraction of that. The
  slice pays back in round 169, since scans are priced by column block.
- **Fix:** an early repair waits no longer than its copy takes. The slice's deadline is 170 rounds: a rewrite in 60 would come
  before its payback.
- **Test:** `AllocationSearchTest`, which also bounds a huge region's copies by its accounts' bytes and lists a repair's moves;
  `DesignSearchTest`; `MirrorTest`.
