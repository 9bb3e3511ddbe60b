# Schema changes inside transactions

## Problem

A schema change used to be a transaction of its own, so `CREATE TABLE a (...); CREATE TABLE b (...)` in one query failed
with 0A000. So did migration scripts and `pgbench -i`, which runs `BEGIN; TRUNCATE; COPY; COMMIT`.

## Options

| Option | Verdict |
|---|---|
| Commit each change at once, as MySQL does | Rejected without building it: `ROLLBACK` would silently keep the change. |
| Queue the changes and apply them at the commit | Rejected without building it: later statements could not use the new tables. |
| Lock the catalog in the user's own key-value transaction and change a private copy | Chosen. |

The catalog is one key, so the ordinary commit makes it atomic with the rows. Three details needed care.

- The transaction would be rejected by its own fence. It therefore commits with the new version. At first it ignored
  all fences, which [gave a wrong answer](transaction-review.md#a-schema-transaction-read-a-cleared-key-space).
- A private catalog shares its version number with whatever is committed next if it rolls back. Cached statements are
  therefore matched by catalog instance, not by version.
- A stale snapshot below the commit would see a truncated table empty, beside other tables' older rows. The commit
  timestamp cannot be stored in the value that it commits, so each node sets the minimum when it learns the catalog: from the
  announcement, or from its own read. Stale reads are fresh for about one poll (300 ms) after a schema change.

## Cost

`pgbench -i` (100,000 accounts) took 20.7 s on three emulated sites that shared three busy cores: 6.3 s for the load and
13.6 s for `ADD PRIMARY KEY`, which rewrites the table in one transaction. That bounds it by the 32 MiB write limit. The
[online rewrite](online-rewrite.md) later lifted the bound.

## Open readers

A reader summed `pending`, another transaction copied its row to `archive` and truncated it, and the reader then summed
`archive`: it saw the same 100 twice and committed. A second read by one lock holder counted as proof that the first was
still valid, but a schema change replaces rows without locking them.

| Option | Verdict |
|---|---|
| A fence releases the lock holders of older versions | Needs an exemption for the change's own holder, which could not validate more than 8 MiB again. |
| The change locks its tables exclusively | One more round, and the locks can be lost. |
| A fence raises the generation in the stamps of locked reads, as a split does | Chosen. The reader validates again and meets the fence; readers of other tables pass without a scan. |

Going through the other changes found a second hole. A view that reads no table has no keys to fence, and was checked only
when its statement began. A locking transaction now reads the catalog's version like a row, and a snapshot chooses its
timestamp before the check. Snapshots of tables were already right: the fence's answer carries the leader's clock, so the
change commits above every earlier read.
