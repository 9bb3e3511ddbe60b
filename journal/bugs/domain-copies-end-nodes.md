# The copies of a domain ended nodes

- **Found by:** the tester of clients.
- **Symptom:** 18 checks that cast to their own domain doubled the catalog each, until nodes ran out of memory, also after a restart. A domain of 250 codes added 3 KB per column.
- **Cause:** each use of a domain has its whole definition, and the stored catalog had each copy.
- **Fix:** `StoredDomains` stores a definition once, and its uses share it. A domain cannot use itself; PostgreSQL accepts that, but overflows its stack at each use.
  A type's definition, with those that it uses, has a limit.
- **Test:** `DomainSizeTest`.
