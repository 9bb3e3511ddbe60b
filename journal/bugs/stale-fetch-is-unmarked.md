# A stale FETCH has no notice

- **Found by** the tester of drivers.
- **Symptom:** at a cut-off site, only `DECLARE` had the notice 01M01. After another statement, `muro.read_timestamp` was empty for the cursor's stale rows.
- **Cause:** the notice belonged to the start of a query.
- **Fix:** a portal keeps its timestamp, and repeats the notice at each `FETCH` or further Execute, also `WITH HOLD`.
- **Test:** `CutOffSiteTest`.
