# The shown definition of a view had another meaning than the view

**Found** by a test that runs each definition from `pg_views`, and by the tester of writes.

**Symptom.** A view that was recreated from its shown text called a newer overload. After `ADD COLUMN`, the text of a view
that groups by a primary key failed with 42803. `'t'::regclass` in a view followed the name and not the table.

**Cause.** A view is stored as its text, and `ViewDefinition` adapted only its `FROM` items. The subquery that replaces an
altered table has no primary key.

**Fix.** The parser can record the offsets of arguments and of `GROUP BY`. They are in a side table, since the binder compares syntax
nodes. The shown text casts the arguments of each name that has another overload, and lists the dependent columns in `GROUP BY`.
A `regclass` literal makes a new view depend on its table.

**Test.** `MigrationAgreementTest.definitionKeepsTheRowsOfItsView` and `definitionOfAViewCallsItsOwnOverload`.
