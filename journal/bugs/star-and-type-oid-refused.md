# Two valid forms were refused

- **Found by** testers, once each.
- **Symptom:** `UPDATE ... SET (a, b) = ROW(t.*)` got 42601. A `Parse` message with the OID of a domain or composite type got 0A000.
- **Cause:** The parser counted a star as one value. The protocol layer, which has no catalog, knew only built-in types and enums.
- **Fix:** The binder expands the star, and resolves a placeholder for the OID. `Describe` repeats a declared domain's OID.
- **Test:** `ledger-rows.sql`, `LedgerSchemaTest.acceptsTheOidOfADomainOrCompositeTypeForAParameter`.
