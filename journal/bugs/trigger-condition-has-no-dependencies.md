# A trigger's condition does not keep its sequence (open)

- **Found by** the tester of the public interface. `DROP SEQUENCE` succeeds although a trigger's `WHEN` calls `nextval` on it, and each later insert gets 42P01. PostgreSQL refuses the drop with 2BP01.
- **Cause, from reading:** the search for a sequence's users omits the conditions of triggers.
- **Test:** `OpenTriggerAndPrivilegeBugsTest`, expected to fail.
