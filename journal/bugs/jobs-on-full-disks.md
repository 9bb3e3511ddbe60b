# Batches and wide loads filled the disks, and an index build blocked the remedy

- **Found by:** the tester of loads.
- **Symptom:** a batch's stored rows, or a `COPY` of 20 KB rows, used the reserve for small writes. A cancelled batch could not free its space. `CREATE INDEX` on full disks waited without
  an error, and `DROP TABLE` waited behind it.
- **Cause:** a commit counted as a load only by its number of writes. Chunks were deleted by commits, which a full disk refuses. Jobs retried 53100 without end.
- **Fix:** a commit of over 256 KiB is a load too. Abandoned chunks are cleared like a dropped table. 53100 fails a batch that still stores its rows, and a rewrite that still copies.
- **Later form,** from a developer's lead: a slice change past its switch, or undone, deletes old entries by commits, and so still blocked `DROP TABLE`.
  A drop of all its tables now finishes it (`RetiredRewrites`). Admitting the deletions was rejected, since they take space before they free any.
- **Test:** `BlockedWorkTest`.
- **Cost:** a single value of over 256 KiB is refused once the disk budget is used up. A short shortage ends an index build that would have outlasted it.
