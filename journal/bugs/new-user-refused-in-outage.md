# A cut-off site refused a new user with 28P01

- **Found by:** reading.
- **Symptom:** A user that another site had created, or given a password, during the outage was told that its password was wrong. The bootstrap user's `SET ROLE` to it got 22023.
- **Cause:** The cached roles may admit a login, but were also taken as proof of a refusal.
- **Fix:** Without a current catalog, every refusal gets 57P03, after the whole exchange. One code for all keeps the existence of a role secret.
- **Test:** `CachedGrantsTest`.
