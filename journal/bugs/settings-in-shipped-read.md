# `current_setting(name, true)` was NULL in a read that ran at another site

- **Found by:** the tester of queries.
- **Symptom:** A join that was filtered by a tenant setting found no rows if another site led them.
- **Cause:** The function recognized a shipped read by its empty settings, but such a read carries `DateStyle`.
- **Fix:** A setting counts as undefined only in a context that has the settings of a session. Elsewhere the function
  fails, and the gateway runs the query itself.
- **Test:** `ShippedReadTest.sessionValuesAndErrorsAreThoseOfTheGateway`.
- **Cost:** Such a query takes one wide-area round trip per read round.
