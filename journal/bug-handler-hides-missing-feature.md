# `WHEN OTHERS` hid a missing feature

- **Found by:** a comparison with PostgreSQL on the queries of its regression suite.
- **Symptom:** a block that PostgreSQL completes was undone, its handler ran, and the call succeeded with another result.
- **Cause:** a routine's statements are bound when they first run, so their 0A000 reached the handler.
- **Fix:** `OTHERS` leaves 0A000 to the client, unless `RAISE` or a unit of time caused it, as in PostgreSQL. A handler that names
  `feature_not_supported` still catches it.
- **Cost:** a routine that relied on the hidden error now fails.
- **Test:** `MissingFeatureTest`.
