# Time literals from 0.2.0 followed the session's zone

**Found** by reading, and reproduced by the tester of operations: after an upgrade, a session in Tokyo stored a row that a
`CHECK` forbade.

**Cause.** 0.2.0 stored such a literal as a cast of its text.

**Fix.** Checks and defaults are resolved in UTC when the catalog is decoded, and views when they are bound. The defining
zone is unknown, so docs/guide/upgrades.md says which definitions to repeat. A relative literal such as `'today'` cannot be
resolved, and still moves.

**Test.** `StoredCatalogTest`.
