# Validating scans by their filters

Eight clients that each read and incremented their own row of a 20-row table, found without an index, got 40001 in 87% of their transactions.

| Option | Verdict |
|---|---|
| After a conflict, the gateway scans again and compares | Not built. Under steady writes the next commit would conflict again. |
| The leader compares the rows at the read with the newest rows | Built and removed. `confirmReads` and commits without writes need a read to hold at a timestamp between the two, where a row may have matched briefly. That took two further special cases. |
| The leader tests every version from the read on | Chosen. The read then holds over the whole interval, as an unchanged one does, so no caller changes. |

The filter alone is not enough. A commit locks its read span, and waits there for the row locks of other open transactions, whose commits wait for it in turn.
`LockMode.FILTERED` passes those holders. That is safe because a commit requests its write locks again, and then meets the prepared reader's span.
Holders of staged spans do not request theirs again, so they are not passed.

A locking scan still locks its whole span. Such writers queue, but no longer fail.

Only a scripted simulation covers this, [for deltas](bugs/filter-misses-delta-versions.md). A write skew test over SQL blocked in the simulator, probably because a full scan runs on the threads of distributed queries. It needs a workload at the key-value level.
