# A view resolved its types again

- **Found by:** the tester of triggers.
- **Symptom:** a new type of the same name, earlier in the path, changed the results of a view or `RETURN` body.
- **Cause:** a definition recorded its relations and routines, but not its types.
- **Fix:** it records them, prefers them, and follows the rename of a table that it uses as a type. Dumps order and qualify them. An older definition gets the record when a type of the same name is created.
- **Test:** `DumpRoundTripTest`, `EarlierDefinitionTest`.
