# A distributed join gets 40001 if it loses a node after its first row

- **Found by:** reading the documents.
- **Cause:** A join's rows come in no fixed order, and nothing records which of the lost node's were sent.
- **State:** Open. A restart would repeat rows, against P3. A fix needs a new mechanism: a spilled multiset of all sent rows,
  which fails for `LIMIT` and volatile functions, or no row before the query ends.
- **Test:** `DistributedJoinTest.joinSurvivesANodeThatDiesAfterTheFirstRow`, an expected failure.
