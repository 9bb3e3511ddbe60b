# A cut-off site refused a stale read of its own rows

- **Found by:** repeating `CutOffSiteTest` under load. One of 15 runs got 57P03 for `SELECT amount FROM entries WHERE account_id = 12`, naming a group that does not have that account.
- **Cause:** the planner chose a scan of the whole table, which needs every group. In the test, the statistics can be collected while `entries` is still empty, so it counts as 100,000 rows of three accounts.
  An `ANALYZE` of an empty table gives that plan and that error; the failed run's own plan was not recorded. An account with 50,000 real rows gets the plan too.
- **Fix:** the planner knows the unreachable nodes. If a table has rows without a reachable copy, a plan that scans it gives way to the best plan at the gateway. A change of those nodes replaces the cached plans that are not short.
- **Cost:** during such an outage these queries are planned twice, and are not distributed.
- **Test:** `CutOffSiteTest`, with an empty table of postings.

Two guesses were wrong. A probe of the local copy that times out gives an error that names the site's own group. And no hint was missing.
