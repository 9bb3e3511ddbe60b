# The shown definition of a view lacks implicit casts (open)

**Found** by a test that runs each definition from `pg_views`. After a better overload of a function is created, the view
keeps its own, but a view that is recreated from the shown text calls the new one. Likewise, the tester of writes saw that
`'t'::regclass` in a view follows the name and not the table.

After a table gains or loses a column, the shown text of a view that groups by its primary key can fail with 42803, since a
subquery replaces the table. The view itself works.

**Cause.** A view is stored as its text. PostgreSQL prints its parse tree, with a cast for each converted argument.

**Tried.** `ViewDefinition` edits the text at the offsets of `FROM` items. Expressions have no offsets, so casts need
those or a printer of queries.

**Test.** `MigrationAgreementTest.definitionOfAViewCallsItsOwnOverload` is expected to fail.
