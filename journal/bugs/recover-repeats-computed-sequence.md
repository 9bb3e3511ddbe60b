# After `recover`, sequences in computed defaults repeated values (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** After a loss of their counters, two sequences repeated values without a finding. One owner's default was `4000000000 + nextval(...)`. The other was named through `pg_get_serial_sequence`.
- **Cause:** The command took the owner's column for the sequence's values, whatever its default. In other columns it recognized only a constant name.
- **Fix:** `SequenceUse` classifies every default, the owner's too. It follows names in text and `pg_get_serial_sequence`. A computed value or name, or a routine that may reach the sequence, leaves it suspended, with a finding.
  Values that clients, triggers or procedures have stored in other columns cannot be found.
- **Test:** both cases of `RecoverCommandTest`.
