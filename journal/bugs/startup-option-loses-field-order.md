# A startup option lost its date field order

- **Found by:** the tester of clients.
- **Symptom:** With pgjdbc and `options=-c DateStyle=ISO,DMY`, `03.04.2027` was stored as 4 March.
- **Cause:** The driver's parameter `DateStyle=ISO` replaced the option. PostgreSQL applies both, and `ISO` keeps the order.
- **Fix:** A later value without an order keeps the earlier one.
- **Test:** `PostgresDifferenceTest.keepsTheFieldOrderOfAStartupOption`.
