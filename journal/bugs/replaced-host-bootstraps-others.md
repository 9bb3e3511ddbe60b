# One replaced host made nodes without their volumes form a second cluster

**Found by** the tester of the disk fixes.

**Symptom.** A new host had `bootstrap` true and no `config.json.joined`. The other nodes had the file and no volumes. Together they acknowledged writes to an empty cluster.

**Cause.** [The file](bootstrap-left-true.md) kept a node from starting a bootstrap, but not from obeying a peer's.

**Fix.** A node that has it refuses those requests too. `bootstrap` false alone does not, since one node may start a cluster for all.

**Test.** `LostDataCommandTest.nodesThatHaveJoinedAClusterBootstrapNoOther`.

**Replaced.** The markers failed where they could not be written. Now an empty node never bootstraps, and only `cluster init` creates a cluster; see [the member record](../member-record.md).
