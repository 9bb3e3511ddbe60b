# A wiped node reported ready before it had any replica

**Found by** the tester of the operator's tools, once. The simulator reproduces it at every wipe: a leader waits 1.5 s before it sends a voter a snapshot.

**Symptom.** With none of its replicas, a node had `recovering_count` 0 and `/ready` 200. A rolling disk replacement that waits for these would wipe every copy.

**Cause.** Only existing replicas were counted, and only until they knew their floor, not until they had reached it.

**Fix.** The count is of the groups that list the node as a voter, and whose replica is missing or not intact. It is at least 1 until
the node has the layout from a majority of the system group's nodes. `/ready` answers 503 while a node that started empty has not caught up.

**Cost.** A load balancer sends such a node no clients meanwhile.

**Tests.** `LostDiskTest.wipedNodeReportsItsGroupsUntilItHasCaughtUp`, `LostDataCommandTest`.
