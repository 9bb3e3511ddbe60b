# A kill just after a schema change could lock roles out of a cut-off site

- **Found by:** reading.
- **Symptom:** A node that restarted during a cut refused logins and stale reads, although its cached catalog was recent.
- **Cause:** The cache writes its files in the background. A waiting confirmation kept its position in the queue when a newer one replaced it, and so preceded the catalog that it confirmed. A restart between the two discarded it.
- **Fix:** A confirmation moves to the end of the queue.
  Such a restart can also return to grants from before the last revocation. Only logins and stale reads use those, within `muro.max_privilege_age` of their own confirmation, as at a node that the cut had reached a second earlier.
- **Test:** `CatalogCacheWriteTest`. `RevocationTest` shows that a node with an old cache serves no fresh read.
