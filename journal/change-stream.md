# One change stream per group: a design

Nothing here is built or measured. It is the base that logical replication needs.

## Problem

Hints, column blocks and the archive each listen to `ObservedStore`, and mirrors have their own feed. A store's listener sees a write batch, which
has only the last version of each key, no transaction, and no group. A change feed needs every version, in whole transactions, in a serial order.

## Design

A replica appends a record to its group's `ChangeStream` wherever it writes a version: `GroupState.writeVersions`, including its packed inserts, and
`DeltaQueues.writeVersion`. Staged chunks pass through both.

| Part | Content |
|---|---|
| A change | The key, the new value with deltas evaluated, and the commit's timestamp. The old value is read at the timestamp below, if a consumer asks for it. |
| A replacement | A span that was cleared or imported. The consumer scans it, as `StoreListener.recordReplacement` demands today. |
| A resolved timestamp | No later change of the group is at or below it. It is the closed timestamp, held below every unresolved prepare, unapplied chunk and queued delta. |

- **The stream is a cache of the versions.** It is a bounded ring in memory, which the loop fills without waiting. A consumer that falls behind, restarts or changes its
  replica scans versions above its last resolved timestamp. A slot therefore needs only a timestamp and a `VersionPin`, and the log gains nothing.
- **Positions are timestamps of spans, not log indexes.** They survive splits, merges and moves.
- **Changes are not in timestamp order.** A prepare resolves late, and a staged commit takes many entries. The feed buffers changes up to the lowest resolved
  timestamp of its groups, and sorts them. Hints and blocks take them at once.
- **A follower serves it,** so the leader's loop pays only for the append.

| Rejected | Why |
|---|---|
| Decoding the Raft log | It has prepares, chunks and unevaluated deltas, is truncated early, and ends at a merge. |
| A stored change log | It adds a write per version to every copy. |
| Replacing the mirrors' feed too | That feed also carries pending writes and leases, and commits wait for it. |

## Open questions

- **Equal timestamps.** Versions have no transaction identifier, and deltas of one timestamp share a version. The feed can emit all changes of a timestamp as one
  transaction, which keeps each whole. Whether dependent commits with equal timestamps always end in one version per key needs a simulation.
- **Rewrites and sealing** write versions that are no user's changes. A record needs its origin, and a scan must derive it from the key space and the catalog.
- **Large transactions** hold back the resolved timestamp until their last chunk, and need a spill at the feed.
