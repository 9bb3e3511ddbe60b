# A query that read no key used an old catalog at a cut-off site

**Found** by the tester of queries. With `WHERE false`, `LIMIT 0` or `id = NULL`, a query of a dropped or altered table or
a replaced view was answered without a notice. `pg_type` and `nextval` of a computed name also used the old catalog.

**Cause.** The plan names the table's keys, so it relied on their fence, but its execution sent no request.

**Fix.** Every statement now needs the [catalog lease](outdated-catalog-answers.md) or a lease on each of its tables.
Requiring the first alone would stop all reads while the system group is unavailable. `TableLeases` gets the second from any one
group of the table, while the statement runs. Tracking which tables were read would have needed reports from remote tasks.

**Cost.** None with a valid catalog lease. `pg_type` now needs that lease too, except for [the lookups of drivers](type-lookup-at-cut-off-site.md).

**Test.** `CutOffCatalogTest`.
