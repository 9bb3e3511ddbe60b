# A data directory recorded no identity

**Found by** the testers of operator mistakes and of the operator's tools.

**Symptom.** One node that started on another cluster's directory won the elections and overwrote both intact copies. After two nodes
were added to the configuration, the cluster served 100 of 200 rows and deleted the complete replicas as surplus.

**Cause.** A node's identifier is its position in the configuration, and its only proof was a certificate outside the data directory.

**Fix.** The store records the node's name, the list of nodes, a cluster identifier and the identifier of its log. A node refuses to start
under another name or list, and treats a missing or foreign log as corruption. Peers exchange a digest of the list and the cluster
identifier before any message.

The cluster identifier cannot come from the configuration, since `cluster configure` is also how credentials are replaced. The first node
draws it once all its neighbors have reported that they have none. A majority of them would not do: a wiped site can hold most nodes.

Directories of earlier releases adopt the configuration of their first start. They have no identifier, and a cluster that was restored
from another's backup has that one's. So a directory also records the certificate authority under which its node has last caught up. Data of an
earlier release or another authority is accepted only until every node has caught up, which ends an upgrade or a replacement of the credentials.
Afterwards it is refused, and its node quarantines it once most peers have refused it. A mere start would not do for that: nodes without
their volumes would lock out the real data. Above 128 nodes, each node reports for its neighbors.

A clone can also run with the original's credentials. So the first node appends a random identifier to a shared history whenever all nodes have
restarted together. Every old disk has a prefix of that history. A clone's differs from it, or is longer than a running cluster's can be.

**Cost.** A larger first frame, now in both directions, and one flush at a directory's first start. A node that has lost `log/` is copied
again, where it used to continue from its store. So is one that is restored from a backup from before an upgrade or new credentials.

**Tests.** `DirectoryIdentityTest`, `PeerAdmissionTest`.

**Still open,** with expected failures in `ClusterIdentityTest`:

| Accepted data | Why |
|---|---|
| Another cluster's from an earlier release, or a clone's, until all nodes have caught up after an upgrade or new credentials | The node's own old disk looks the same, and P6 requires accepting that. |
| A clone's with the same credentials, if the clone never ran with all nodes or has more than 128 | A start that some nodes missed would lock them out. |
| The same, if it is mixed in before the original's first restart since the backup | The other disks then look like old ones. |

**Why no rule refuses all of these.** Let A start on the clone's disk, beside B and C, which have not run since the backup. Now take one cluster
in which A and B have run on without C, and B is then rolled back. That is one old disk, so P6 requires accepting A's data. The three disks are the
same in both cases, whatever they record. Directories of earlier releases record no identity at all, and truncated logs leave no common entries to compare.

**Tried** for a running cluster, which that argument does not cover: a restarted replica quarantined its data if it was committed beyond the logs
of all other voters, and those were intact. Of 200 simulated clone disks, it refused 18, and the runs that did not converge fell only from 57 to 50.
A clone's log is as often behind, and equal positions do not show different entries. In a stopped cluster it refused none of 200. That did not justify
another way to quarantine the newest copy. A full fix needs a random identifier for each term, in the log and in snapshots.
