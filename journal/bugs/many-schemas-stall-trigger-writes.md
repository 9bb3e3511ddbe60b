# With many schemas, a write with a trigger ignores its timeout

- **Found by** the tester of the allocator.
- **Symptom:** with 300 equal schemas, a one-row `INSERT` with a timeout of 500 ms got 57014 after 5 s.
- **Cause:** binding looked up each word of each schema's trigger function in every schema, and never checked for a cancellation.
- **Fix:** each word is looked up once, after such a check.
- **Test:** `RoutineCancellationTest`.
