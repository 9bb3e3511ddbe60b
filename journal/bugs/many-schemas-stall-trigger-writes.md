# With many schemas, a write with a trigger ignores its timeout

- **Found by** the tester of the allocator.
- **Symptom:** with 300 equal schemas, a one-row `INSERT` with a timeout of 500 ms got 57014 after 5 s.
- **Cause:** binding looked up each word of each schema's trigger function in every schema, and never checked for a cancellation.
- **Fix:** each word is looked up once, after such a check.
- **Second form,** from the tester of clients: with 1,200 tables, the binding still took 2 s, since each word in each schema scanned all tables. The names are now collected once.
- **Test:** `RoutineCancellationTest`.
