# A cursor kept the settings of its DECLARE

- **Found by** the tester of drivers.
- **Symptom:** after `SET LOCAL TimeZone` between `DECLARE` and `FETCH`, a row had a timestamp in the new zone beside its date in the old one.
- **Cause:** `DECLARE` starts the query, whose evaluation context is constant. PostgreSQL evaluates at `FETCH`.
- **First attempt:** the session ran the query again at its first `FETCH`. That could not work after a write or a change of role, nor after the first row.
- **Fix:** `FetchProjection` moves the outputs that read settings above the plan, through its streaming operators. They are computed per fetched row, and the
  rest still runs ahead and on other nodes. If that rest reads settings too, `StatementExecution` keeps a statement snapshot until the first fetch, and starts again if they have changed.
  A projection with side effects, such as `set_config`, follows the settings at each expression.
- **Not copied:** a condition keeps the settings of the first fetch. In PostgreSQL that depends on the plan: an index scan, a hash join's build and a parallel scan
  keep them, and a plain filter does not. Changing a running filter would also invalidate the read set, which stores it.
- **Test:** `CursorSettingsTest`, and `TellerSqlTest` with `cursor-settings.sql`.
- **Cost:** such outputs of a cursor are computed at the gateway, without vectors. A cursor has a plan of its own. If a transaction writes before the first fetch of
  such a distributed query, all of its tables count as read.
