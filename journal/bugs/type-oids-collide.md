# Two types had one OID

- **Found by:** the tester of clients.
- **Symptom:** with the domains `code_an` and `code_c0`, the catalog showed a wrong type, and pg_dump failed. A result of the later of two such composite types was described as the earlier one.
  A recreated type kept its OID, so asyncpg decoded it with the old field names.
- **Cause:** the OID of a type was the hash of its name.
- **Fix:** A new type gets a random OID, which the catalog stores. A type from an earlier release keeps its hash, or gets a free OID if that is taken (`TypeOids`).
  A prepared statement attaches these OIDs to the types that its client sees, so no stored type has to change.
- **Test:** `DumpRoundTripTest`, `resultHasItsOwnCompositeType`, and `TellerSqlTest` with `teller-object-identifiers.sql`.
