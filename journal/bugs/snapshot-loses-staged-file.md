# A snapshot that lost a staged file was ingested without its rows

**Found by** the tester of operator mistakes and disk faults.

**Symptom.** One finished `.sst` file was deleted while a wiped node received a snapshot. The replica counted as caught up and served
34,499 of 40,000 rows. Two further disk replacements spread the loss to all copies.

**Cause.** `SstImport` ingested whatever its directory listed, at the commit and again after a crash.

**Fix.** An import tracks its parts, and its intent lists them. A part that is missing when staging ends fails the transfer, which is
repeated. One that is missing later, after the ranges were cleared, counts as corruption.

The same mistake had two more forms:

- Recovery looked for intents only of directories that existed. An intent whose directory was gone stayed, so a later start would
  have ingested a half-staged snapshot. Recovery now starts from the intents.
- Without the file `CURRENT`, RocksDB is free to create an empty database beside the tables. That now counts as corruption.

**Cost.** Store format 3.

**Test.** `MissingFileTest`.
