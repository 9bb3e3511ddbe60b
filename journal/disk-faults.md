# Corrupt, full and hung disks

## Problem

A corrupt block failed each query that read it, for good. A damaged log kept the node from starting. `ENOSPC` stopped the
node. A leader whose disk hung kept its lease, since heartbeats need no disk, and applied nothing.

## Corruption: replace the whole node

| Option | Verdict |
|---|---|
| Replace the replicas that the block overlaps | Not built. One RocksDB serves all groups, and it refuses all writes once a compaction has met the block. |
| Reopen everything inside the process | Not built. A view that a stopped loop never closes keeps RocksDB open, and it would go on writing to the same paths. |
| Exit, and let a supervisor restart | The fallback. A local cluster has no supervisor. |
| `execv`, then start as after a wipe | Chosen. It reuses the two paths that the simulator tests most: a crash and an empty disk. |

The price is that one bad block copies the whole node again. The old files are moved, not deleted, because a snapshot
for one repair is likely to be what finds the damage on a second node.

Damage in the last segment is not always a harmless rollback: it can cut off the checkpoint that allowed the deletion of
earlier segments. That broke an invariant at every start, and now counts as corruption.

## Full disk: stop before RocksDB notices

A log write can simply be repeated with the same bytes. A failed flush cannot: RocksDB then refuses writes, and the state
machine has already changed its memory. So there are two thresholds above zero, and a restart if the disk fills too fast
for them. A ballast file was not built: whatever fills the disk would take the released space too.

Refusing commits whenever the leader is full would let one disk stop a group. Followers report their space instead, the
leader hands over if a quorum has more, and only a quorum without space refuses.

## Hung disk: compare, do not only time

A timeout alone would move leaders in circles when all disks are slow. The leader also requires that the others have
committed past its own durable index. The time counts in ticks, so a pause of the process does not look like a hang.

## Evidence

One run each, on real processes limited to four shared cores, with one client that inserts about four rows per second.
No acknowledged row was lost and no refused row appeared. The first five rows had three sites, the last two five.

| Fault | Result |
|---|---|
| `fdatasync` blocks at the leader (`LD_PRELOAD`) | Longest gap between acknowledgements 1.7 s |
| The leader's 600 MiB tmpfs is filled | Longest gap 0.6 s, no error |
| All three are filled, then emptied | 53100 meanwhile, no process ended, service resumed |
| A flipped bit in a table | Found by a background read; same pid; all replicas back 11 s later |
| One node down, another restarted, `muro recover --force` | Three groups listed; writes resumed within 4 s |
| A flipped bit in a segment | Found at the start; all replicas back 12 s later |
| `ENOSPC` from the sync of a table (`LD_PRELOAD`) | One restart, data kept |

## A failed sync, and a restart without a reboot

A start used to sync the last segment and then count its records as durable. After a failed sync, Linux marks the unwritten
pages clean, so that sync succeeded and wrote nothing. With this behavior in `SimulatedDisk`, a later power loss damaged the
log for 10 of 12 positions of the failure.

| Option | Verdict |
|---|---|
| Read the tail with `O_DIRECT`, or drop its pages first | Needs native calls, and `posix_fadvise` is only advice. |
| Replay, then write the valid records again | A page that is evicted between the two steps changes the content. |
| Write the whole last segment again, sync, then replay | Chosen. It costs one write of 16 MiB per start. |

The other files are safe: a staged snapshot part and the catalog cache get their names only after a successful sync, and
RocksDB writes a new manifest when it opens. `FileDisk` now also syncs its directory at the start.
