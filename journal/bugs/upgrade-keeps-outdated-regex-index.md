# An upgrade kept indexes whose back references have other results

- **Found by:** the tester of the [fix of back references](regex-match-choice.md), before its release.
- **Symptom:** A partial index of 0c2ac4b6 on `code ~ '(?:(.))*a\1'` missed rows after the upgrade, and a unique index accepted a duplicate.
- **Cause:** Only catalogs up to 0.4.0 had their indexes on regular expressions rebuilt.
- **Fix:** An index whose pattern may have a back reference gets a mark if protocol version 9 builds it. Queries do not use one without the mark, and `IndexRebuilder` replaces it after `--finalize`.
  It cannot be made invalid before: new nodes would stop writing an index that old nodes read.
- **Cost:** Queries scan until the rebuild. So does each write of a unique key, whose earlier entry may be missing.
- **Test:** `UnfinalizedUpgradeTest`, `OutdatedIndexTest`, and a real upgrade from 0c2ac4b6.
