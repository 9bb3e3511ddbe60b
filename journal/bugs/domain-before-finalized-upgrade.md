# A domain could be stored during a rolling upgrade (fixed)

- **Found by** the lead developer, comparing the codecs' schemas with those of the last release.
- **Symptom:** domains added a catalog object and a component of `SqlType` without a new protocol version. The previous release can decode
  neither, so a domain that was created during an upgrade would leave its nodes without a catalog, and end the way back.
- **Cause:** the last release had not pinned its formats, so `FormatTest` compared with the one before it, and passed.
- **Fix:** the formats of protocol version 8 are pinned, and the newest version is 9. `CatalogStore.writeCatalog` refuses a domain with 55000 until that is active.
- **Cost:** an upgraded cluster needs `cluster upgrade --finalize` before its first domain.
- **Test:** `UnfinalizedUpgradeTest`, `FormatTest`.
