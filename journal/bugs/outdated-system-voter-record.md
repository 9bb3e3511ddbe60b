# An outdated voter record revived the system group

- **Found by:** a review of voter records together with changes of the members.
- **Symptom:** In the simulator, the system group's former voters served again after a rollback of their disks, although it had moved.
- **Cause:** The record was written and read under one condition: eight sites, and none with over a quarter of the nodes. After four nodes had joined one of
  twelve sites, the group moved without a record. The former voters knew only the earlier members, and trusted the record from before.
- **Fix:** Once a cluster has had eight sites, every move writes the record. Removed members stay listed, so that condition never ends.
- **Cost:** If such a cluster loses over a quarter of its nodes, the system group's repair waits until they return or are removed.
  Revoking the record once would avoid that, but needs replicated state for the revocation.
- **Limit:** A write reaches three quarters of the present members, and a read three quarters of those that the reader knows. Each four joins shrink
  their intersection by one node, which [A5](../../docs/reference/guarantees.md) states.
- **Test:** `AbsentNodeTest.recordFromBeforeAChangeOfMembersDoesNotReviveTheSystemGroup`.
