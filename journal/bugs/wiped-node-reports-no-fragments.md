# A wiped node reported no fragments

- **Found by:** a tester of the operator's tools.
- **Symptom:** At a cut-off site, `muro.fragments` was empty on a node with a new disk.
- **Cause:** The view read the cached catalog, which starts empty.
- **Fix:** A node that has never read the catalog reads it first, or gives 57P03. So does `muro.rewrites`.
- **Test:** `CutOffCatalogTest.wipedNodeAtACutOffSiteDoesNotReportZeroFragments`.
