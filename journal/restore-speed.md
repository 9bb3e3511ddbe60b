# Restoring many small tables

The target is 20 s for 300 small tables. A dump of 300 tables, each with a sequence, two keys, an index and a foreign key, has 3,000 schema changes.
On one node it had not ended after 100 s, and now takes 47 s (one run, load average 28 to 41). The target is missed.

A small, idle table in a large catalog now changes in one transaction instead of an online rewrite, and a node no longer decodes the catalog
that it has just written: 48 s together. Removing two quadratic lookups by name after that gave no measurable gain on the loaded machine.

Each change still encodes, logs and caches the whole catalog, and each fence sorts up to 1,024 earlier ones. Storing changes instead of catalogs is the remedy.
