# A restored table has rounded or swapped values

- **Found by:** the testers of clients and of the operator's tools.
- **Symptom:** After a migration had replaced a domain or a composite type, `restore --table` succeeded with 1.23 for 1.2345, or with two fields swapped. A new check of the domain failed it.
- **Cause:** The command named each type, and loaded text through the target's type of that name.
- **Fix:** A domain becomes the backup's base type. A composite type must have the backup's fields.
- **Test:** `TableRestoreTest`.
