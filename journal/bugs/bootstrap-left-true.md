# Nodes without their volumes formed a second, empty cluster

**Found by** reading, and reproduced by the tester of the operator's tools.

**Symptom.** The output of `cluster configure` was copied to the hosts again, and the nodes started while their volumes were not mounted. They
acknowledged writes to a new, empty cluster. Under a supervisor, that needed no second copy.

**Cause.** Only the key `bootstrap` said that a cluster is new. Nothing but `cluster start` reset it, and a copy set it again.

**Fix.** A node that has seen its cluster running creates `config.json.joined` beside its configuration, and ignores `bootstrap` from then on.
The file is not on the data volume, and `rsync -a` leaves it.

The host's directory can also be deleted and configured anew, so a second marker lies in the user's state directory. Where it can, it is a hard
link into the data directory: a link count of 1 then proves that the data was deleted on purpose, and a new cluster starts as before. A cluster
that lies in one directory has no such marker.

A permit inside the data directory was rejected. It would be copied again too, and would be hidden by a volume that is mounted for the first start.

**Limit.** New machines with empty volumes equal a new deployment in every file, so they start one.

**Cost.** To create an empty cluster in the place of an earlier one, the operator deletes the files that the node's log names.

**Tests.** `LostDataCommandTest`, `SeparateHostsTest.newConfigurationBootstrapsOnlyOnceThePreviousDataIsDeleted`.

**Replaced.** The markers failed where they could not be written. Now an empty node never bootstraps, and only `cluster init` creates a cluster; see [the member record](../member-record.md).
