# Domains and MERGE

One surveyed schema has 68 statements with domains. The alternatives below were rejected by reasoning. None was built or timed.

## Domains

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Where the constraints are | In every `SqlType` of the domain, as an enum's labels are. `ALTER DOMAIN` rewrites all copies, which also fences their tables. | A name that is looked up. `COPY`, referential actions, PL/pgSQL's assignments and remote nodes would each need a catalog. |
| Where they run | In an expression node of its own, `DomainCheck` | Inside `Cast`. About ten rewrites assume that a cast is strict, cannot fail or can be folded, and `NOT NULL` breaks all three. |
| Stored columns | Checked when a value is assigned | Derived table checks. They would keep updates deltas, but would run after `BEFORE` triggers, and for columns that an update leaves alone. |
| A value that already has the domain | Checked again when it is stored | PostgreSQL's shortcut, by which an outer join stores NULL in a `NOT NULL` domain. |

The price is that an update of a constrained domain's column locks its row. A domain without constraints adds no node, so its updates stay eligible as deltas.

`ADD COLUMN` is online only if the domain is known to accept the fill value. Otherwise writers would evaluate a failing default until the rewrite was undone.

## MERGE

| Option | Verdict |
|---|---|
| Three steps of a data-modifying `WITH` over the joined rows | Not built. Triggers would fire by action instead of by row. |
| One modification whose source computes each row's clause | Chosen. Every new value is a `CASE` over that index, so the existing guards keep the subqueries of other clauses from failing. |

Deletions have a writer of their own, because a writer omits the checks that its event's referential actions make redundant.

## What the comparisons found

- `PREPARE` passed parameter types on as protocol OIDs, which have no domain, so `EXECUTE` checked nothing.
- A table could take the name of a domain or an enum.
- One `EXECUTE` with arguments made the allocator's design search throw. The failure was only in the test's log.
