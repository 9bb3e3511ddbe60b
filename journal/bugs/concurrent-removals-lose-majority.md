# Two concurrent removals took a group's majority

- **Found by:** the tester of membership.
- **Symptom:** two nodes hung, and one `cluster remove` was started for each. Both succeeded, and `muro recover` then kept 100 of 200 acknowledged rows.
- **Cause:** each command checked the member record that it had read at its start. A removal must work without the system group, so nothing ordered two of them. A decommissioning
  did not check again either, after a `--cancel` or before each further node of a site.
- **Fix:** before any revocation, most members agree by Paxos on the set of nodes that may be revoked, and the check counts that set as lost. A decommissioning takes the same step, and
  confirms the drain in it. A check that is repeated just before the revocation only narrows the race. A lock with a lease fails when a revocation has reached one member that is then
  cut off. Intents without ballots leave both nodes unremovable after a split vote.
- **Also fixed:** a node is sent the member record before it is told to retire, since it may not have heard of its drain.
- **Tests:** `RemovalAgreementTest`, and `MemberReplacementTest.onlyOneOfTwoConcurrentRemovalsTakesAVoterOfAGroup`.
- **Cost:** a new operator request, and a node record that the previous release ignores. Once an upgrade is finalized, nodes refuse the previous release's command.
  While upgraded nodes are a minority they decide alone, since demanding a majority of them left a node that died during an upgrade unremovable. A first fix
  skipped the agreement until an upgrade was finalized, and a reviewer lost rows in that state. A removal flushes each member's store twice more.
