# An upgrade changed a view over a function with one composite output

- **Found by:** the tester of the operator's tools, as a lead; confirmed on an upgrade from 0c2ac4b6.
- **Symptom:** `to_json(f)` in an earlier view over `get_pair() f` lost its outer object, unlike the view's dump. `(f).result` failed with 42703, also in views over that view.
- **Cause:** such views keep the output as one column, but their alias stood for that column, as that of a scalar function does.
- **Fix:** their alias stands for a row with that one column again. New views behave as in PostgreSQL.
- **Second form:** the dump of such a view `WITH ORDINALITY` had the type's fields. It now spells out the one column too, as a call in a select list, which keeps a NULL result.
- **Test:** `EarlierDefinitionTest.storedViewKeepsTheRowAroundACompositeOutput`.
