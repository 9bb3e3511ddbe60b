# A lookup of wide rows fetched up to 32 MiB from each group

- **Found by:** reading.
- **Symptom:** A round of up to 4,096 point reads was accounted for only after its rows had arrived. Beyond 32 MiB from one group, the query got 54000.
- **Cause:** Unlike a scan, a round of point reads had no limit in bytes at which it could stop and resume.
- **Fix:** `TableReader` lets a group skip the point reads beyond its share of 2 MiB, and cursors request them again in their next round.
  A refusal in place of a skip was rejected: the other groups' late answers could move the timestamp of an adaptive snapshot.
  `FetchBudget` reserves those 2 MiB first. While memory is short, it reserves the expected size and limits the round to that.
- **Cost:** One more field in each point read, hence protocol 5. One round trip for each 2 MiB of rows, and a few more while memory is short.
- **Test:** `WideRowLookupTest`, `WideRowQueryTest`.
