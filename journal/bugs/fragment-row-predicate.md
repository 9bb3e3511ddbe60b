# `row_predicate` described other rows

- **Found by:** the tester of the operator's tools.
- **Symptom:** `muro.fragments.row_predicate` was `amount >= 20 AND amount < 10` for a descending index, and held a Java object's
  text for an enum key. The new test also showed wrong predicates for NULL keys, partial indexes, intervals, `bytea`, infinite
  floats and quoted names.
- **Cause:** `StoredRelation` printed each bound as an ascending row comparison of `toString()` values.
- **Fix:** `KeyBounds` follows each column's direction and the position of NULL, and prints values in their SQL text format. A
  partial index adds its predicate.
- **Cost:** Predicates on nullable or mixed-direction keys are longer.
- **Test:** `RowPredicateTest` runs each predicate as a query.
