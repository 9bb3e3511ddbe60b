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

An old snapshot can still read a dropped table. If only the newest grants decided, whoever created a table of that name could read the old one. So when the owner
differs, the grants of the statement's own catalog must permit it too.

The first test of error details showed a whole row to a role with only `UPDATE` on one column: writers returned constraint errors before the code that hides values.
