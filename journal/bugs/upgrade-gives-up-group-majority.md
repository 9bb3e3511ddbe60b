# `cluster upgrade --absent` gave up a group's majority (fixed)

- **Found by:** the tester of the operator's tools as a lead; then shown on real processes.
- **Symptom:** five nodes of 0.4.0 were upgraded with two named as absent, which had two of a group's three copies. The command succeeded, and the table got 57P03. Both nodes then returned with intact
  data, which neither the cluster nor `muro recover` accepted. The third copy had missed 1,000 of 2,000 acknowledged rows.
- **Cause:** the command required most nodes, and not most voters of each group.
- **Fix:** it refuses unless the other nodes have a replica of each key, and are most voters of each group, both by the newest configuration in their stores and logs and by their cached routes (`VoterEvidence`).
  A first fix read only the stores, and failed on real processes: a killed node's store preceded the move that its log had.
  `--accept-data-loss` overrides that, since the earlier release no longer opens the directories, and lost nodes must not block the upgrade.
- **Test:** `VoterEvidenceTest`.
