# `interval '1' day` loses its field restriction (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A column that `CREATE TABLE AS` derives from that constant stores `1 day 2 hours` whole. PostgreSQL stores `1 day`.
- **Cause:** The constant has the plain type `interval`.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.columnKeepsTheFieldRestrictionOfAnInterval`.
