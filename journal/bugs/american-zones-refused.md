# A timestamp with an American zone was refused

- **Found by:** the tester of clients.
- **Symptom:** `America/New_York`, `PMST` or `ADT` in a literal gave 22023 or 22008.
- **Cause:** `AM`, `PM` and `AD` matched the start of a word.
- **Fix:** They must be whole words.
- **Test:** `live-edge-cases.sql`.
