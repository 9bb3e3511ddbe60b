# A `CHECK` on a large enum exhausted the heap

- **Found by:** the tester of resource limits.
- **Symptom:** With an enum of 1,000 labels, the fifth or sixth table whose `CHECK` lists 500 of them ended nodes with a small heap.
- **Cause:** Each constant and column stored its type with all labels, and was decoded into a copy of its own.
- **Fix:** Catalog format 3 stores the labels once, and decoding shares them.
- **Test:** `OpenSchemaBugsTest.checkOnAnEnumGrowsTheCatalogLinearly`.
