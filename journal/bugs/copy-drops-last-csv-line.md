# COPY dropped a last CSV line that looks like the end marker

- **Found by** the tester of clients.
- **Symptom:** a last line `\.` without a line ending was not loaded; PostgreSQL 15 loads it.
- **Cause:** any such record ended the input.
- **Fix:** in CSV, the marker needs its line ending.
- **Cost:** none.
- **Test:** `BatchOutcomeTest.endMarkerWithoutLineEndingIsCsvData`.
