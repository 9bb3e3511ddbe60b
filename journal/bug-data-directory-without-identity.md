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

Directories of earlier releases adopt the configuration of their first start. Only a cluster that was itself upgraded accepts them; such
a cluster cannot tell another cluster's old directory from its own old backup. A cluster that was restored from the backup of another has that one's identifier.

**Cost.** A larger first frame, now in both directions, and one flush at a directory's first start. A node that has lost `log/` is copied
again, where it used to continue from its store.

**Tests.** `DirectoryIdentityTest`, `PeerAdmissionTest`.

**Still open,** with no fix attempted: an upgraded cluster accepts another cluster's directory of an earlier release, and a cluster accepts
a directory of its restored clone. `ClusterIdentityTest` has an expected failure for each. They show the admission decision, not the
overwritten data. All directories of earlier releases present the same value, so a fix of the first case needs a further input, and so will its test.
