# Protocol review: direct reads, deltas and recovery tokens

A reader who wrote none of it checked the protocol code since aa2b1cf against P1 to P6. Each fault below got a test that
failed before its fix. None was in a release.

## Faults

**A savepoint lost the read in a delta (P2).** A row count of 1 or 0, or 23514, tells the client something about the row.
`ROLLBACK TO` removed the delta from the commit, and a decline left nothing in it, so the commit checked nothing.
`SavepointIsolationTest` committed a write skew with each of the three outcomes. Exception handlers use the same savepoints.

| Option | Cost |
|---|---|
| No deltas under a savepoint | Every nested transaction and every function with a handler locks its hot row |
| Add the key to the read set at the undo | 40001 whenever another delta has committed, so nearly always on a hot row |
| Chosen: the commit reads the row and tests the undone delta again; a decline under a savepoint takes the row's lock | One more trip, only after an undo or a decline |

**Overlapping assignments could violate a CHECK (P2).** With `CHECK (count + money >= 0)` and a count of 60, one delta
subtracts 10 and assigns -50, and a second subtracts 10 and assigns 0. Each was tested with its own assignment only, so both
were admitted. If the first gets the higher timestamp, the row ends at 40 and -50. Such a constraint is now tested again for each later
delta, as a `WHERE` is. A stamp that shares no constraint with another column costs nothing more.

## Read without a finding

- Direct reads against splits, merges, transfers, fences and read leases; cache fills against writes and ingestion.
- Snapshot-first transactions, cancelled commits, snapshots beside stuck prepares, guarded reads, batched writes, `ON CONFLICT` and sequences.
- Recovery tokens with two to five voters, delayed offers and probes, and changes of voters.
- Paced appends, the leader's delayed sync, prewritten segments, snapshots from followers and detached futures.

## Left as it is

`LoadPause` holds every commit part of more than 512 writes while its node splits or moves a group, up to 8 s for each change.
The commit's other parts stay prepared meanwhile and hold up reads of their rows. This follows from the code and was not measured.
