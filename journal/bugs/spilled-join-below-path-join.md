# A hash join that spilled below a path join lost rows

- **Found by:** the tester of queries.
- **Symptom:** Eight concurrent audits counted as few as 18,306 of 300,000 postings, without an error.
- **Cause:** Broadcast and replica joins claimed the storage key order of their probe side. A join that spills outputs
  partition by partition, and the path join above merged those rows as if they were ordered.
- **Fix:** Hash joins and sorts drop every claim of order (`Distribution.withoutOrder`). A path join also checks the
  order of each input row, so another such plan would fail instead of answering wrongly.
- **Test:** `RandomQueryTest.returnsTheSameRowsWhenEveryOperatorSpills`, which failed on its first seed, and
  `JoinOperatorsTest.pathJoinRejectsUnorderedInput`.
- **Cost:** One key comparison per input row of a path join, and path joins must now precede hash joins.
