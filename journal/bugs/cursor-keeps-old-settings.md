# A cursor keeps the settings of its DECLARE (partly fixed)

- **Found by** the tester of drivers.
- **Symptom:** after `SET LOCAL TimeZone` between `DECLARE` and `FETCH`, a row had a timestamp in the new zone beside its date in the old one.
- **Cause:** `DECLARE` starts the query, whose evaluation context is constant. PostgreSQL evaluates at `FETCH`.
- **Fix:** the first `FETCH` runs a query that writes nothing again if a setting has changed, with the literals of `DECLARE`.
- **Still open:** a change after the first `FETCH`, after a write of the transaction, or together with `SET ROLE`. A new execution would then repeat rows, see that write, or check other privileges.
  Changing the context of a running query is no alternative: its rows are computed in batches and on other nodes, ahead of the fetch.
- **Test:** `CursorSettingsTest`, whose `fetchAfterAWriteUsesItsOwnSettings` is an expected failure.
