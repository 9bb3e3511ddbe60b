# Two types had one OID

- **Found by:** the tester of clients.
- **Symptom:** with the domains `code_an` and `code_c0`, the catalog showed a wrong type, and pg_dump failed.
- **Cause:** the OID of a domain or composite type was the hash of its name.
- **Fix:** `TypeOids` gives the later type a free OID in the system catalog. The protocol still has the hash, since a type does not know its catalog.
- **Test:** `DumpRoundTripTest`. `OpenDifferenceTest.resultHasItsOwnCompositeType` shows the protocol's OID as an expected failure.
