# An upgraded view kept the type `record` for a scalar column

- **Found by:** a developer who read the code; confirmed on an upgrade from 0c2ac4b6.
- **Symptom:** `SELECT g FROM unnest(ARRAY[1]) g(i)` in an earlier view returned integers, while `information_schema` showed `record`.
- **Cause:** Protocol version 8 took the alias for a row. The fix of that changed the rows of existing views, but not their stored column types.
- **Fix:** Decoding the catalog binds the views that have a column of an anonymous row type, and corrects it.
  The tester of this fix showed that `(g).i` in a view over such a view failed with 42809. In a stored text, a field of a value that is no row now means that value.
- **Test:** `EarlierDefinitionTest.storedViewOverAScalarFunctionHasTheTypeOfItsRows`.
