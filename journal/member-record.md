# One replicated member record

**Problem.** A node's identifier was its position in a configuration list, so no node could join or leave. A dead node added 2.2 s to each schema
change for ever, and its groups resumed after a restart only by an override that could lose updates. Identity took eleven classes, and still accepted a clone's disk.

**Rule.** An override ends an identity. A removed node never returns, and a recovered cluster has a new identifier.

## Choices

| Question | Options | Choice |
|---|---|---|
| How does a command reach nodes while no group serves? | The HTTP port has no TLS. A client certificate needs the authority's key, which is discarded. SQL needs a running engine. | TLS on the peer port, and an HMAC of the password over the server's key. The `cluster.json` of every release has all that this needs. |
| Where are the keys? | All in the record: `init` and `upgrade` would need absent nodes' keys, and new credentials would need a new cluster. | The authority certifies the founders by identifier, and the record has the keys of later members. Identifiers are never reused, so removal revokes both kinds. |
| How does a node learn of a member before a message names it? | The whole record on each connection is about 46 KB × 600 connections × 1,025 nodes = 28 GB per change (computed). Dropping messages until a fetch fails requests at each join. | Each entry has an epoch, so any subset merges. A link queues the changed entries before its next frame. Only a connection that opens with different records exchanges them whole. |
| How do 79 files see a changing topology? | A snapshot parameter everywhere, or a live view. | A live view whose lookups never fail, because removed members stay. A plan and an allocator round take a snapshot. |
| When is a copied directory discarded? | At once: a copied cluster would destroy itself. Once the system group serves: after a restart of all nodes, that group waits for this node. Once a peer reaches most members: after three of seven directories were copied, all three copies of a group were quarantined (measured). | Once most voters of each of its groups also answer with their data. |
| And another cluster's directory? | Quarantine it: after a `cluster init` on unmounted volumes, mounting them one by one would quarantine all data. | Peers refuse it, and an operator decides. |
| May an upgrade stamp empty nodes? | The first version did. With two of three volumes unmounted, neither `upgrade` nor `recover` accepted their data afterwards (measured). | Only those named with `--absent`. |
| When is a disk from before a recovery discarded? | The first version believed any peer that ran a successor. One volume of a recovered clone would then have quarantined the whole original. | Only a successor with a majority counts, and a frozen node never acts. |
| Who drives a removal? | Every node polls all others, or the command does. | The command. Its steps are repeatable, and a revoked member that is never removed only costs time. |

## Why the fixed-set arguments still hold

- **Catalog leases.** A new node gets its lease from the system group, whose later messages carry the node's entry. So a schema change that lists the members after its commit knows every holder.
- **Recovery tokens.** A holder drops them after 120 s with fewer than half of its members. A removal needs more than half of the current members, and a join needs most of the previous ones reachable, so a minority cannot grow into a majority of its own.
- **The hybrid clock** only needs most wall clocks of its sample to be right. Timestamps stay monotonic when the sample changes.

## Joins, a drain and an upgrade during payday

Four sites of one node ran the `demo` profile on four cores. A node and a site joined, a node was decommissioned, and `cluster upgrade` installed a patched build with protocol 9,
which wraps every transaction message once that version is active. After `--finalize` every node received such messages.

| Run | Missed | Errors other than lost connections and repeated keys | Wrong answers |
|---|---|---|---|
| First, partly beside a build | 2.6% | None | None |
| With the change below, beside a build | None | None | None |

In the first run the hot site's node restarted, and its clients went to another site. Within 7 s the allocator had replaced that node's copy of 18 MB by one there, as an early repair.
The clients then returned to a site without a copy, and their small pool fell behind for 50 s. For 15 s after a failure or a return, no copy is now replaced by one for a new leader.
The restarts of the second run were also faster, 7 s each instead of 11. Postponing every early repair failed `displacedRegionGetsACopyNearItsNewLeader`, so a small follower can still move.

The clean stops that precede each restart passed 1,999 of 2,000 new seeds of `RaftSimulationTest`. Seed 7101013 is safe but does not resume: two voters of an uncommitted promotion have no replica.
The test's model supplies only applied voters, where `announceInterruptedPromotions` also supplies those. With that in the model, the seed resumes.

## Not built

Automatic removal of dead nodes, and an authority for the SQL certificates of joined nodes.
