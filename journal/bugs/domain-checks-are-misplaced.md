# The checks of domains ran in the wrong places

- **Found by:** the tester of clients.
- **Symptom:** `SELECT INTO` without a row put NULL into a `NOT NULL` domain. `$1::code` truncated its value. A row that violated a later check could not be deleted under an
  index on a cast to the domain, nor changed under a trigger.
- **Cause:** a missing row had the column's type, so needed no check. The parameter had the base type without its length. Index keys and the rows that triggers return were checked again.
- **Fix:** a missing value is untyped. The parameter has the length. Only new rows meet an index's checks, and a row's conversion checks only the fields whose types differ.
- **Test:** `CompositeValueTest`.
- **Also:** a parameter of a composite type skipped the domains of its fields. Bind now checks them.
