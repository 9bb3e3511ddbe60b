# A driver that reads `pg_type` cannot connect at a cut-off site (open)

- **Found by:** an audit of the promises, by which connecting needs no other site.
- **Symptom:** The lookup gets 57P03, unless the startup options set `muro.max_staleness`.
- **Cause:** `pg_type` lists enums, so it [needs a current catalog](bug-keyless-query-uses-old-catalog.md). Its earlier exemption gave
  unmarked stale answers, which is worse, and a driver's lookup is the same statement as a user's.
- **Not attempted:** Proving that a condition selects only built-in types. That would not help drivers that list all types.
- **Test:** `CutOffCatalogTest.cutOffSiteAnswersADriversLookupOfABuiltInType`, an expected failure.
