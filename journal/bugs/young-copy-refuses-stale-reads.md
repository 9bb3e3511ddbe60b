# Stale reads were refused although a young copy existed

- **Found by:** the tester who checked recorded histories.
- **Symptom:** A copy without a majority gave 57P03 after another table was created; to `BEGIN READ ONLY` after a minute; and
  after its wall clock had been 10 minutes ahead for 3 s.
- **Cause:** A snapshot had to be above the newest catalog. A transaction's snapshot had to suit all groups, and the others had
  collected their versions. Every forward step of the wall clock counted as a suspension.
- **Fix:** A snapshot must only be above the definitions of the tables that it reads. A transaction takes a snapshot that suits
  its first query, and gets 57P03 for a group that no longer has it. A step that is undone to within 0.25 s no longer counts.
- **Failed attempt:** At first such a snapshot was used whenever the first query's tables allowed it. The tester of readers then saw
  a new view or `pg_tables` row without its transaction's writes, and 57P03 at a second query in a healthy cluster. It is now used
  only if no fresh one is available, and never by a query of the catalog.
- **Cost:** A node knows the age of a definition only since its start, and any change of a view, routine or type
  resets it for all tables.
- **Test:** `ReaderCatalogTest.copyWithoutAMajority*` and
  `OpenSnapshotTest.cutOffSiteServesStaleReadsAfterItsWallClockWasCorrected`.
