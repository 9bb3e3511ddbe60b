# An upgrade changed a view of `VALUES (t.*)`, and kept outdated rows in defaults

- **Found by:** running two leads on clusters of the previous release.
- **Views:** That release read `VALUES (t.*)` as one column with the whole row. After the upgrade the star was expanded, as in PostgreSQL, and such a view returned only its first field.
  `ViewBinder.keepWholeRows` restores the meaning, in [every form of the star](upgrade-changes-star-in-values.md).
- **Defaults:** A default or check with another table's row kept the columns that this table had lost before the upgrade, so its dump had other fields. `StoredRows.adaptConditions` now adapts those too.
- **Not reproduced:** Twelve forms of views over whole rows, created before `--finalize`, all worked after the way back.
- **Test:** `EarlierDefinitionTest.storedViewKeepsTheWholeRowOfItsValues`. The defaults were checked only by an upgrade of a real cluster.
