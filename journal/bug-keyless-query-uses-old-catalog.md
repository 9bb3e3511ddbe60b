# A query that reads no key uses an old catalog at a cut-off site (open)

**Found** by the tester of queries. With `WHERE false`, `LIMIT 0` or `id = NULL`, a query of a dropped or altered table or
a replaced view is answered without a notice. `pg_type` also shows the old enums. No stored row is read.

**Cause.** The plan names the table's keys, so it relies on their fence, but its execution sends no request.

**Tried.** The [catalog lease](bug-outdated-catalog-answers.md) covers statements that are known to meet no fence.
Requiring it of all would stop every read while the system group is unavailable. The executor must instead report that
it read no key of a table. `pg_type` is exempt because drivers read it to connect, which must need no other site.

**Test.** `CutOffCatalogTest.cutOffSiteRefusesAQueryThatReadsNoKey` is expected to fail.
