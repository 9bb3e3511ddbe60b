# An upgrade changed the meaning of `VALUES (t.*)` (partly fixed)

- **Found by:** the tester of the [first fix](upgrade-changes-stored-rows.md).
- **Symptom:** After an upgrade from protocol version 8, views with `VALUES ("T".*)`, `VALUES (t.*, 7)` or `to_jsonb(column1)` returned other rows, and those with `(column1).b` failed.
- **Cause:** A regular expression matched one form of the star, and the view's column types cannot always tell which release wrote it.
- **Fix:** The parser finds the stars. A new view stores `(t.*).*`, so a stored `t.*` means the whole row, and is bound and dumped as `COALESCE(t.*)`. No format changes.
  Early builds of version 9 stored an expanded star as `t.*`. It stays expanded if only that gives the view's column types.
- **Cost:** `pg_get_viewdef` shows those spellings. An earlier view with such a star is bound two or three times per use.
- **Still open:** A routine's body has no such mark, so its star is expanded after the upgrade. The previous release cannot read a view with such a star that was created before `--finalize`. No time for either.
- **Test:** `EarlierDefinitionTest.storedViewSpellsOutWholeRows`, and `TellerSqlTest` with `teller-derived-types.sql`. `EarlierDefinitionTest.storedBodyKeepsTheWholeRowOfItsValues` shows the routines.
