# Restoring many small tables

The target is 20 s for 300 small tables. A dump of 300 tables, each with a sequence, two keys, an index and a foreign key, has 3,000 schema changes.
On one node it had not ended after 100 s. With `psql` on an idle 32-core machine it now takes 21.4, 19.6 and 23.4 s, so the target is narrowly missed.

A small, idle table in a large catalog now changes in one transaction instead of an online rewrite, and a node no longer decodes the catalog
that it has just written: 48 s together. Removing two quadratic lookups by name after that gave no measurable gain on the loaded machine.

## Less work per change

`pg_restore` into one new node on three cores, which other processes used at times. Each figure is one run, and each row includes the earlier ones.

| Build | Seconds |
|---|---|
| ed0f813c | 35, 37, 34, 41, 41 |
| Cached encodings of tables and sequences; fences are not sorted again | 32 |
| Early exits for an unchanged catalog; schema statements bypass the statement cache; only matching tables list their spans | 27 |
| Unchanged tables keep their instances; the catalog cache writes at 1 MB/s | 36, 42, 26, 32 |

The target is still missed. The noise exceeds each step's gain, and the last step has none that was measured. Caching the encodings of fences did not help in the profile, and was removed.

In two profiles the JIT compilers took about 60% of the CPU. The rest is flat: over a dozen passes over all tables or objects, and a rewrite of up to 1,024 fences.
Each change still logs the whole catalog, here 127 KB. Storing changes instead of catalogs, in a structure with indexes by name, is the remedy.

## Large tables

`pg_restore -j3` of a bank with 100,000 customers and accounts and 1.2 million postings, into three sites that share four cores of a busy machine. PostgreSQL needs 7 s for one copy, and the target is 30 s. One run each:

| Seconds | Before | After |
|---|---|---|
| The postings' rows | 20 | About the same |
| Their index; primary key; foreign key | 37; 36; 14 | 18; 21; 7 |
| The customers' trigram index; their primary key, which copies it | 32; 30 | 18; 11 |
| All, in 280 and 228 s of CPU | 113 | 75 |

A batch delayed the node loop, the delay shrank the [background budget](background-budget.md), and each batch then paused for 140 ms, although no client waited. A node that gets at most 20 requests a second in each admission queue now skips those pauses.
A batch of the trigram index had about 75,000 entries and was staged, so its entries now count toward its size. The two changes were not measured apart.

**The target is missed.** The four steps of the postings run in turn, each on one thread, and the cap of 6 MiB/s bounds the two that copy. That cap protects tellers on slow links of other nodes, which a leader cannot see.
A late primary key copies the rows and their index again, because both are keyed by the row's position. Reaching 30 s needs the measured rate of each link, and several workers per group.
