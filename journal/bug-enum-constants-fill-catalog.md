# A `CHECK` on a large enum exhausts the heap (open)

- **Found by:** the tester of resource limits.
- **Symptom:** With an enum of 1,000 labels, the fifth or sixth table whose `CHECK` lists 500 of them ends nodes with a small
  heap. In one of three runs, nodes exited again after restarts. The same tables fit in a large heap.
- **Cause:** Each constant stores its type, which has all labels. Each schema change encodes the whole catalog and sends it to
  every node.
- **Fix:** None was attempted.
- **Test:** `OpenSchemaBugsTest.checkOnAnEnumGrowsTheCatalogLinearly`, an expected failure: 100 labels add 163 KB.
