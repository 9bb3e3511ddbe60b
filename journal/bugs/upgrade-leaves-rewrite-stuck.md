# A rewrite that 0.3.0 had started never ended after the upgrade

- **Found by:** a tester of the operator's tools.
- **Symptom:** The job stayed in `backfilling`, and every later schema change of its table hung. Nothing was logged.
- **Cause:** A job stores its session's `EvaluationContext`. That type was not declared as stored, so `FormatTest` let it gain a field.
  Each batch then failed to decode it, and the coordinator took the failure for a timeout.
- **Fix:** The released fields are a stored type of their own, and a batch reads only those. A failed pass is logged.
- **Test:** `StoredContextTest`, with bytes that 0.3.0 wrote.
