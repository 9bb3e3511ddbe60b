# Privileges are collected by the binder, and checked against the leased catalog

**Problem.** Auditors shared the one password that can drop everything. A `REVOKE` must hold at every node once it returns, but sessions share bound
statements, and a teller's read may cost no round trip.

| Option | Why not |
|---|---|
| Check while binding, and cache statements by role | It multiplies the cache by the roles, and an open transaction keeps its catalog. |
| Fence the tables at each `REVOKE` | A fence stalls all groups of a table, spares open snapshots, and misses views, routines and memberships. |

**Chosen.** The binder lists what a statement needs, by column and by the view whose owner needs it. Each execution compares that with the newest cached grants
under the catalog lease, and remembers the roles that passed until the grants change. Routines check each statement as it runs, and sequences each call.
The price is that a role's fresh statements depend on the system group. The bootstrap user does not, so an operator can act during its outage.

An old snapshot can still read a dropped table. If only the newest grants decided, whoever created a table of that name could read the old one. Comparing owners
was not enough: after an owner had renamed a table and put a masking view in its place, an open transaction read the unmasked rows by the view's grant. `ObjectHistory` now follows a table
by its OID. For a dropped or redefined object, the grants of the statement's own catalog must permit it too.

A login and `SET ROLE` outlast the grants that admitted them. At a cut-off site, both accepted what had already been revoked, and the session could write after the partition had ended.
Refusing such logins would end stale reads. Checking them once before a batch of messages would miss the statement that waits for the lease. So the session carries a digest of its
credentials, which each privilege check compares. `SET ROLE` is refused.

The first test of error details showed a whole row to a role with only `UPDATE` on one column: writers returned constraint errors before the code that hides values.
