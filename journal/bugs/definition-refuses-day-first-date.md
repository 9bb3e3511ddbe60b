# A definition refused a date in its session's field order

- **Found by:** the tester of the operator's tools.
- **Symptom:** With `DateStyle` DMY, `'25/02/2027'` got 22008 in a default, check, view, index or `RETURN` body.
- **Cause:** A schema change is first bound without a session, to describe it, and that read literals in the default order.
- **Fix:** The description accepts any order. The execution uses the session's.
- **Test:** `teller-routine-evaluation.sql`.
