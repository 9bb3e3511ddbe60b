# A cast of a large array ignored its cancellation

- **Found by:** the tester of the SQL fixes.
- **Symptom:** A cast of 20,000 numbers `1e100000` to `numeric[]` ran for over a minute after its timeout, and kept its transaction's locks.
- **Cause:** Expressions checked for a cancellation between calls, and this was one call.
- **Fix:** Building, parsing and formatting an array or a JSON document check before each element.
- **Cost:** One check for each element.
- **Test:** `ExpandingValueTest.conversionsOfManyElementsSeeTheCancellation`.
