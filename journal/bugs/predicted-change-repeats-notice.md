# A change of roles, grants or schemas sent its notice twice (fixed)

- **Found by:** `ApplicationFeatureTest`, after schema changes began to [wait for explicit locks](schema-change-ignores-explicit-locks.md).
- **Symptom:** `CREATE SCHEMA IF NOT EXISTS` of an existing schema sent two notices.
- **Cause:** A change is also applied to predict its effect. These edits wrote to the session, and not to the consumer that a prediction discards.
- **Fix:** They use that consumer.
- **Test:** `schemas.sql`, which PostgreSQL answers too.
