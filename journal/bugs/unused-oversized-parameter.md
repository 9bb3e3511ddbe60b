# An UPDATE without rows accepts an oversized parameter

- **Found by:** a comparison of 2,397 prepared statements with PostgreSQL, of which four differed.
- **Symptom:** An `UPDATE` that matches no row succeeds, although a parameter does not fit its column. PostgreSQL gives 22001 or 22003.
- **Probable cause:** PostgreSQL converts the parameter while it plans, and Muro converts it for each row.
- **State:** Open. `OversizedParameterTest` is the expected failure.
