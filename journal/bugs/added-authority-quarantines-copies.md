# An added certificate authority made intact nodes quarantine their data

- **Found by:** the fourth tester of the operator's tools.
- **Symptom:** Five nodes got new credentials, and three kept the old authority beside the new one. The other two quarantined
  their data at once, which left a group without its newest copies.
- **Cause:** One known authority sufficed to keep a node [refusing unconfirmed data](data-directory-without-identity.md), although
  no node had caught up under the new one.
- **Fix:** Any change of the authorities ends the refusal. It resumes, and a dropped authority is forgotten, when all nodes have caught up under
  the same set. A first version missed dropped ones, so two nodes quarantined their data when the operator went back.
- **Cost:** A cluster whose nodes trust different sets keeps accepting such data. Eight more bytes in a connection's first frame.
- **Tests:** `IdentityStoreTest.changedAuthoritiesEndTheRefusalOfUnconfirmedData`, `DirectoryConfirmationTest`.
