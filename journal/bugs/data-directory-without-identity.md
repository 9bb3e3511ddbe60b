# A data directory recorded no identity

**Found by** the testers of operator mistakes and of the operator's tools.

**Symptom.** One node that started on another cluster's directory won the elections and overwrote both intact copies. After two nodes
were added to the configuration, the cluster served 100 of 200 rows and deleted the complete replicas as surplus.

**Cause.** A node's identifier was its position in the configuration, and its only proof was a certificate outside the data directory.

**Tried first,** in 0.4.0: a cluster identifier that the first node drew, the certificate authority under which a directory had last caught up, and a history of the starts of all nodes.
Each rule needed every node to have run. So a clone's disk was still accepted if the clone had missed a node or had over 128, or if the original was stopped, and so was any
data of an earlier release during an upgrade.

**Why no such rule suffices.** Let A start on the clone's disk, beside B and C, which have not run since the backup. Now take one cluster
in which A and B have run on without C, and B is then rolled back. That is one old disk, so P6 requires accepting A's data. The three disks are the
same in both cases. That argument assumes that a clone may run unchanged.

**Also tried** for a running cluster: a restarted replica quarantined its data if it was committed beyond the logs
of all other voters, and those were intact. Of 200 simulated clone disks, it refused 18, and the runs that did not converge fell only from 57 to 50.
A clone's log is as often behind, and equal positions do not show different entries. In a stopped cluster it refused none of 200.

**Fix.** A clone cannot run unchanged. A directory is bound to its node's address and to one file's inode and birth time, and a copy counts as a lost disk. Only
`muro recover` starts a copied cluster, under a new identifier. Data of an earlier release runs only if one explicit `cluster upgrade` has stamped it. See [the member record](../member-record.md).

**Cost.** A node whose directory is restored file by file copies all its replicas again. A deployment needs `cluster init` once.

**Assumptions.** No block-level clone runs at the original's addresses and later gives it a volume. When `cluster upgrade` runs, each host has its own
directory of 0.2.0 or 0.3.0: those record no identity, and truncated logs leave no common entries to compare.

**Tests.** `ClusterIdentityTest`, `DiscoveryRuleTest`, `PeerAdmissionTest`.
