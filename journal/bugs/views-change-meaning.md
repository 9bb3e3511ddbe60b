# Views and functions changed their meaning

**Found** by the tester of schema changes. A new overload changed the result of a view, `DROP c, ADD c` emptied a column that
a view read, and a function that returns `SETOF t` gave another column after renames.

**Cause.** A view's text was bound to the present names, and a function kept a copy of its table's columns.

**Fix.** A view sees only the overloads among its dependencies. When a table's names change, its views record the original
ones, and its functions get the new columns, in the same catalog version. Dropping a column, table, type or sequence fails
with 2BP01 or cascades if a view, function or default uses it.

Refusing more alterations was rejected: a rename below a view of such a function had worked.

The first fix showed the written text in `pg_views`. The tester of writes recreated a view from it, which read another column.
`ViewDefinition` now gives each altered table its original names through an alias or a subquery.

**Cost.** Views and routines each gain a stored field. 

**Test.** `migration-dependents.sql`, and `agreesOnRandomMigrations`, in `MigrationAgreementTest`.
