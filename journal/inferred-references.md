# Clustering without foreign keys

## Problem

A path followed only `NOT NULL` foreign keys, so a schema without them stayed 0% local. Without a constraint, a row's parent may be
absent, arrive later or be deleted.

## Where an orphan lies

| Option | Verdict |
|---|---|
| A hidden table from key to site, as the real parent | Not built: a second family and a second global index, and rewrites would have to create tables. |
| Under the suffix of a parent with that key and NULL elsewhere | Chosen. A storage key stays a function of the row and its present ancestors, so the code that moves descendants also adopts orphans. |

An insert of a parent pays one locking scan for it, and `DROP` or `TRUNCATE` of a parent copies its children. The same invariant lets a
statement recompute the keys of rows that another of its steps has moved, which removed a refusal.

## Finding the references

I had planned to read joins from the statements. But an application may never join the postings to the accounts. The search instead probes 12
sampled values of each column against each primary key of that type, and keeps a reference only if it predicts the site better than the
column itself. A wrong guess costs locality, never an answer. Observed joins and transactions are not used.

A whole chain is now one rewrite, and a path's gain is expected to last 20 times as long as it has been seen. These were not measured apart.

## Measured

`bin/schema-locality`, five sites, seconds until 95% of each kind of read is local.

| Build | Presets | Seeds |
|---|---|---|
| 4cd17d6e | 114 to 137 | 1, 2, 5 to 10: 62 to 129 |
| A rewrite voids the proof of its group's leader | `no-keys` and `late-keys`: 51 | 3, 4, 11, 13 to 15, 17 to 20: 51 to 85 |
| Tried, unreviewed and not released (9b88fb0c, branch `allocator-full`): an index on a second reference lies under that parent row | `two-accounts`: 31 | |

Of the 115 s, 40 were the confirmation for taking the leader from head office, which had been right only for the old keys.

Seed 16 failed twice and seed 12 once in two runs. The likely cause: a new global index is charged per inserted row, and a transfer's two postings
then cancel the gain. With a charge per commit: 62 and 52 s, in single runs on a shared machine.
