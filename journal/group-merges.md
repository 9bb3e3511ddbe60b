# Merging groups

## Problem

Groups could only be split, so their number grew with every change of the workload. A merge must take one decision in
two logs, and each replica of the target must find the source's rows on its own node, although disks may be old or empty.

## Choices

These were decided by counterexample, not by measurement.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who must hold the frozen source | Every voter, durably, within 1 s; otherwise the merge is aborted | A majority: A and B hold it, A commits the merge with C and dies. C cannot apply it, B lacks the entry, and one crash has blocked the group. |
| Where the outcome is recorded | The target's descriptor lists its merged groups, and an abort advances its generation | A tombstone route for the source: it can arrive apart from the target's new generation, which then looks like an abort. |
| The source's commit outcomes | They stay under its keys, and the target owns that range | Copying them: up to 90 s of commits in one turn of the node loop. |
| Timestamps | The freeze carries the source leader's clock | Waiting out the source's ceiling: it holds the target's writes for about a second. |
| A replica without the source | It postpones the entry and asks for a snapshot | Deleting the replica: its log may be part of a majority. |

## What merges broke elsewhere

Several rules assumed that a group's keys only shrink.

- A question to a merged participant must not see the target's own prepare of the same commit. Otherwise one prepare
  counts twice, and half a transaction commits.
- A lock no longer proves that a key is unchanged: it may have been split off, written and merged back in one term.
- An adaptive snapshot's "settled" mark and a replica's proofs of age covered only the keys of their time.
- A former voter could be promoted by its match index while it was stopped at a merge. Acknowledgements now carry the
  applied index.
- Two groups that exchange spans refuse each other's snapshots for ever on a node that missed it.

## Result

In the simulator at 20 ms, a call from a node without a replica takes under 250 ms and sends no snapshot (`MergeTest`).
The target's next write takes one round trip (`MergeSemanticsTest`).
