# Two differences in sequences

**Found by** the tester of writes, and by reading.

**`currval` outlived its sequence.** Sessions kept these values by name, so a new sequence had the value of a dropped one. `lastval`
also followed a first `setval`. They now use the identifier of the sequence's first counter, which `RESTART` keeps.

**A failing `INSERT` evaluates its later rows,** since keys are checked in one round after all rows are computed. Their `nextval` calls left a gap,
and their errors replaced that of the first invalid row. Checking each row first would take a round trip per row. After a failure, the statement
now finds the first invalid row, reports its error, and returns the later sequence values as a replay does.

**Notices and `setval` calls of the later rows took effect.** Each such effect now first checks the pending rows of all calling statements, without
writing them. A violation travels in an exception that no handler inside the statement catches. Writing each row ahead of the next was rejected:
it costs a round per row even if the function never raises its notice.

**Cost.** One round per effect in a multi-row `INSERT` whose checks are not deferred. The check remembers 8 MiB of unwritten keys; only the final write
finds a duplicate of a further one. [Rows without their parent](routine-misses-row-without-parent.md) still differ.

**Tests.** `SequenceDifferenceTest`, `teller-first-error.sql` and `teller-statement-effects.sql`.
