# An added certificate authority made intact nodes quarantine their data

- **Found by:** the fourth tester of the operator's tools.
- **Symptom:** Five nodes got new credentials, and three kept the old authority beside the new one. The other two quarantined
  their data at once, which left a group without its newest copies.
- **Cause:** One known authority sufficed to keep a node [refusing unconfirmed data](bug-data-directory-without-identity.md), although
  no node had caught up under the new one.
- **Fix:** An added authority ends the refusal. It resumes when all nodes have caught up under the same set of authorities.
- **Cost:** A cluster whose nodes trust different sets keeps accepting such data. Eight more bytes in a connection's first frame.
- **Tests:** `IdentityStoreTest.addedAuthorityEndsTheRefusalOfUnconfirmedData`, `DirectoryConfirmationTest`.
