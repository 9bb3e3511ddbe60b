# One statement or value stops all automatic rewrites

- **Found by** the testers of triggers and of the allocator.
- **Symptom:** no table was rewritten after a query with a stable function as its time bound, or beside a `json` value with a lone surrogate. Tables that clients found through `search_path` got no column groups.
- **Cause:** one exception ended the round. A recorded statement had no search path.
- **Fix:** a bound that cannot be evaluated offers no slice, and `json` is no candidate for a path. Any other failure costs only its statement or table. The recorded context has the search path, which needs no new message.
- **Test:** `DesignSearchTest.statementThatCannotBeEvaluatedStopsNoRewrite`, `PlanChoiceTest.aRecordedStatementIsBoundWithTheSearchPathOfItsExecution`.
