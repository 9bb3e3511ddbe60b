# Computations ignored timeouts

- **Found by** the testers of resource limits and of histories.
- **Symptom:** with a timeout of 1 s, a backtracking `CHECK`, `md5` of 10 MB for each of 5,000 rows, and a nearly matching `strpos` still ran after 20 s. A cancelled backfill kept computing with its locks. `ANALYZE` at a cut-off site waited for two minutes.
- **Cause:** operators checked once per batch of 1,024 rows, backfills never, and `String.indexOf` is quadratic.
- **Fix:** every call, cast or comparison with a value above 256 bytes checks. Query tasks and backfills run in a `CancellationScope`, which `factorial`, `format`, JSON containment and the search for a join order check. A backfill also yields its carrier every 10 ms. Substring searches are linear. `ANALYZE` fails with 57P03 once its coordinator is unreachable.
- **Cost:** one size test for each operand of variable length; not measured.
- **Test:** `CancellationScopeTest.timeoutEndsComputationOnLargeValues`, `timeoutEndsPlanning`, `searchForNearlyMatchingTextEnds` and `cancelledBackfillStopsComputing`, and `CutOffSiteTest`.
