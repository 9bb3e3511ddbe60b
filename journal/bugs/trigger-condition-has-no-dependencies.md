# A trigger's condition did not keep what it names

- **Found by** the tester of the public interface. `DROP SEQUENCE` succeeded although a trigger's `WHEN` called `nextval` on it, and each later insert got 42P01. PostgreSQL refuses the drop with 2BP01.
- **Cause:** The searches for an object's users omitted conditions. They also omitted a sequence in a check or in `currval`, and an enum in an index.
- **Fix:** `RelationLiterals` and `EnumTypes` cover all of these. `CASCADE` drops the trigger, and its `regclass` literals follow a rename.
- **Test:** `ledger-dependencies.sql`.
