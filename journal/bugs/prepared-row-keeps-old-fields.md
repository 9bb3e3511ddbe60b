# A prepared statement kept the old fields of its rows

- **Found by:** the tester of drivers.
- **Symptom:** after a type change, a parameter `$1::rates[]` was rounded to the old scale, and a binary `ROW(balance)` gave 705032704 for 5000000000.
- **Cause:** only enums and domains of parameters were looked up again. The result's columns were taken before the statement was prepared again.
- **Fix:** row types are looked up again too, and a value that was bound for other fields is bound again. A portal keeps the columns with which it started.
- **Test:** `CompositeValueTest`; `ValueEncodingTest` for the encodings.
