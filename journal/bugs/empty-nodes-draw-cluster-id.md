# Nodes that started once without their volumes drew a new cluster identifier

**Found by** the tester of the disk fixes. The [identity check](data-directory-without-identity.md) caused it.

**Symptom.** After two of three volumes were back, the third, empty node was refused as another cluster's, and all groups gave 57P03.

**Cause.** The first node drew an identifier as soon as all neighbors had none, although no node had any data.

**Fix.** It draws one only once it has seen the cluster's groups running.

**Test.** `PeerAdmissionTest.nodesWithoutAClusterIdAgreeOnOne`.
