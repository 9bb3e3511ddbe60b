# Key layout, hints and schema fences

## Problem

With scattered identifiers, `WHERE account_id = ?` says nothing about the region, yet a home read may make no wide-area
trip. The rows must lie by region, and a gateway must find them from the account number alone.

## Layout options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Key = region + own primary key | A region could never be cut further without separating customers from their accounts. |
| Interleave all tables of a family in one key space | New tables would follow their parent for free, but a scan of `accounts` would step over every history row, and balances could not move without their history. |
| A key space per index, suffix = the parent's suffix + own key; a group owns a *set* of spans | Chosen. A table created later starts in the group that owns the unused key spaces, until the allocator cuts it. |

## Finding a row

| Option | Trips for a home read, a remote read | Why not |
|---|---|---|
| Ask the global index | 1, 2 | The index is ordered by a scattered key, so no placement makes it local. |
| Probe the groups of the own site first, then the index | 0, 2 | Doubles the remote read. |
| Cache on miss only | 0 or 1, 1 or 2 | At Zipf 0.6 over 71,000 accounts a region's tail takes far longer than a run to be seen, and p99 needs 99% of hits. Remote accounts would hardly ever hit. |
| Cache on miss, and load the whole index after some misses | 0, 1 | Chosen. |

A hint holds the whole row suffix and not just the group, so the owner needs no second local index. The table stores a
64-bit hash in place of the key, which is safe because the row verifies the hint.

Every node holds all hints. That is about 40 MB for the `small` profile and will not do for 30 million accounts in a
small heap: a site's nodes then have to share one directory, at the price of a hop inside the site.

## Fence before commit

The first sketch committed the catalog and then fenced the groups. Between the two, a node with the new catalog could
insert a child row while a node with the old one deleted its parent, so every change needed a hidden intermediate
state. Fencing first, while the catalog's lock is held, removes that state. Its own hazard is a fence whose version
never commits, which would block the group for good. Any gateway that meets such a fence takes the lock and commits the
version with the old content.

## Thirty million accounts

At 15.8 bytes a hint, two indexes of 30 million entries needed 950 MB. Sharing one directory among a site's nodes would add a hop to half
the reads. Instead a segment stores only the bits in which its suffixes differ, and omits the key where the suffix ends with it:
under 7 bytes for the primary key and under 10 for another, so under 510 MB.

One node read every index, one segment per round trip, which for 3 million entries computes to over 30 s. Now each group's leader reads its
part, four groups load at once, and a fetch carries eight segments. Large tables are loaded before their first miss, because the misses
of a cold cluster overloaded the indexes' leader. Neither was measured at 30 million entries; [stored-hints.md](stored-hints.md) has what failed there.
