# An overloaded name was accepted as `regproc`

- **Found by:** the tester of clients.
- **Symptom:** `'charge'::regproc` named one of several overloads. PostgreSQL gives 42725.
- **Cause:** `ObjectIndex` kept one OID per name.
- **Fix:** The index also has each name's input types. A cast of a name with several on the path gets 42725, and such a routine prints with its schema. A stored literal stays valid when its routine gets an overload.
- **Test:** `teller-object-identifiers.sql`.
