# A composite literal ignored the session

- **Found by:** the tester of drivers.
- **Symptom:** its fields swapped day and month, were read in UTC, and stored `now` as 1970. `row::text` printed times in UTC.
- **Cause:** the volatility of a cast depended only on the kinds of its types, so the binder folded these casts without a session.
- **Fix:** it depends on the fields too. An index on the text of a row with a `timestamptz` gets 42P17.
- **Test:** `CompositeValueTest`.
