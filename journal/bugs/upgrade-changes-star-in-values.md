# An upgrade changed the meaning of `VALUES (t.*)`

- **Found by:** the tester of the [first fix](upgrade-changes-stored-rows.md).
- **Symptom:** After an upgrade from protocol version 8, views and routines with `VALUES (t.*)` or `VALUES ((r).*)` returned other rows, or failed. The previous release could not read a new view with such a star.
- **Cause:** That version read the star as the whole row, except in an `INSERT`, and no stored text told which release had written it. A second fix marked new views in their text, but missed `(r).*` and all routines.
- **Fix:** A new view or routine with such a star has the field `expandsValuesStars`. In the others, `ValuesStars` spells the star as `COALESCE(t.*)`, which both releases and PostgreSQL read as the whole row.
  Routines change when the catalog is decoded. Early builds of version 9 stored no mark: their definitions are known by a stored OID, and their views also by the column types.
  Checked on a real upgrade from 0c2ac4b6 and the way back, with SQL, `RETURN`, PL/pgSQL and trigger bodies.
- **Cost:** Until `--finalize`, a new definition with such a star gets 55000, since the two releases would give it different rows. Each decoding parses the bodies that have both `values` and `*`.
  The text of a dynamic `EXECUTE` is no stored definition, and changes like a client's statement.
- **Test:** `EarlierDefinitionTest`, `UnfinalizedUpgradeTest`, and `TellerSqlTest` with `teller-derived-types.sql`.
