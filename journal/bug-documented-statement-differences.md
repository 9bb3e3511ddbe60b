# Documented differences in statements and routines

**Found by** a review of the documents.

| Difference | Outcome | Test |
|---|---|---|
| `current_setting` missed a `set_config` of its statement. | It reads the session's settings, once per row. | `teller-statement-rows.sql` |
| `RESTRICT` acted as `NO ACTION`. | Stored and enforced for new keys. | `teller-statement-references.sql` |
| Missing built-in functions got 42883, and an unsupported `CASCADE` 2BP01. | Both get 0A000. | `UnsupportedFunctionTest`, `ConsistentResultTest` |
| `SET id = id + 1` succeeds, and above 2 MiB a permutation of keys can fail. | Kept. PostgreSQL's outcome depends on its physical row order, and neither outcome stores a wrong row. | |
| A SQL routine with wrong names is created without an error. | Kept. Its first call fails, and a check would break scripts that create it before its tables. | |
| `SECURITY`, `search_path` and `CACHE` have no effect. | Kept. There is one role and one schema, and blocks replace the cache. | |
| Sequence values do not ascend across nodes. | Kept. That needs a wide-area commit per value; PostgreSQL's `CACHE` has the same effect. | |
| Volatile subqueries of one expression run in no fixed order. | Kept. PostgreSQL promises no order either. | |
