# Nodes without their volumes formed a second, empty cluster

**Found by** reading, and reproduced by the tester of the operator's tools.

**Symptom.** The output of `cluster configure` was copied to the hosts again, and the nodes started while their volumes were not mounted. They
acknowledged writes to a new, empty cluster. Under a supervisor, that needed no second copy.

**Cause.** Only the key `bootstrap` said that a cluster is new. Nothing but `cluster start` reset it, and a copy set it again.

**Fix.** A node that has seen its cluster running creates `config.json.joined` beside its configuration, and ignores `bootstrap` from then on.
The file is not on the data volume, and `rsync -a` leaves it.

**Cannot be fixed.** If the cluster is configured anew, the hosts' directories are deleted and replaced, and all volumes are empty, then every
file equals that of a new deployment, which must start. A permit inside the data directory would be copied again too, and would be hidden by a
volume that is mounted for the first start.

**Cost.** To create an empty cluster with the same configuration, the operator deletes the file, as the node's log says.

**Test.** `LostDataCommandTest`.
