# The process of a replaced host was not fenced

**Found by** the tester of the operator's tools.

**Symptom.** A cut-off node was replaced on another host. The old process returned during a partition, each of the two formed a majority
with one other voter, and both sides acknowledged writes. One was lost.

**Cause.** Recovery assumes that a node's previous process has ended, and nothing checked it.

**Fix.** Each process has a random identifier, and states its uptime when it connects. A peer refuses it if another process of that node
was alive after it started, which a handshake or a pong proves. The refused process exits. Nodes pass what they have seen along with their
pongs, so a peer that restarted, or never met the replacement, refuses it too. Recovery asks a part of every majority, so the old process
finds none.

| Rejected | Why |
|---|---|
| A stored incarnation number | An empty or old disk has none, and looks like the replaced process. |
| Wall-clock start times | The promises hold whatever the wall clocks say. |
| The last process to connect wins | The returning process is the last to connect. |

**Limits.** The evidence is in memory and allows for 11% of clock drift. It misses an old process that reaches only nodes which have not
heard of the new one. No admission rule can change that, since those nodes see an ordinary partition. It mattered because the new process could
recover without them: started from a copy of the data, it redeemed the old one's recovery token, which stopped binding the old one after 135 s.

So only the same host may redeem the token of a process that has not stopped cleanly. There the store's lock proves that the issuer has ended.
A host is identified by its machine identifier, its name, its hardware addresses and the data directory's path.

**Cost.** If each of two processes is admitted by some peer, both exit, and the operator starts one again. A node that crashes during another's
outage, and restarts on a different host or in a container with a new name, waits for the missing voter or for `--force`.

**Tests.** `PeerAdmissionTest`, `RecoveryTokenTest.anotherHostRedeemsOnlyTheTokenOfAStoppedProcess`.
