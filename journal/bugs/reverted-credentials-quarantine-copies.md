# Reverted credentials quarantined all copies of a group

- **Found by:** the second tester of the recovery fixes. The [check of a directory's authority](data-directory-without-identity.md)
  caused it.
- **Symptom:** New credentials missed one node, and the operator went back to the old ones. The three nodes that had caught up
  meanwhile quarantined their data. In the opposite case, a site with three of five nodes returned with disks from before an
  upgrade, and stayed refused for ever.
- **Cause:** A node forgot the old authority as soon as it had caught up, while the others still required it. Quarantine needed
  refusals from most peers.
- **Fix:** A node keeps the old authority until all nodes have caught up under the new one, when none requires it any more.
  Refusals from most sites suffice too.
- **Cost:** A clone that has never run with all its nodes is not recognized.
- **Tests:** `IdentityStoreTest`, `DirectoryConfirmationTest`.
