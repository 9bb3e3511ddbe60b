# A node quarantined the only copy of a commit

- **Symptom:** Three ways led to acknowledged commits that survived only in `quarantine/`. A sole survivor found corruption while its store opened. A copied
  directory gave way to one lagging and one rolled-back voter. Reads met damage on two voters of a group, and both restarted empty.
- **Cause:** Corruption needed only a second node in the configuration, and a copied directory only voters that had not started empty.
- **Fix:** One proof, `RedundancyRule`, precedes both. A node stops counting for others before it asks them, so two concurrent checks cannot count each other.
- **Rejected:** Counting only intact replicas. After a restart of all nodes, no replica is intact until every voter has answered, so one corrupt or copied
  directory would block its groups for ever. Such voters count if one log reaches the commit index in the asking node's own files.
- **Rejected:** A durable damage flag. Two nodes with a transient `EIO` would never count for each other again. The flag ends with the process.
- **Limits:** The stored commit index lags by one entry, and a corrupt log leaves only the store's applied index. A rollback within that gap, on a second disk, is not detected.
  A disk from before a `muro recover` is quarantined without the proof, since it has no commit of the new cluster.
- **Tests:** `OnlyCopyTest`, `RedundancyRuleTest`.
