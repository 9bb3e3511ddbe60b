# Two differences in sequences

**Found by** the tester of writes, and by reading.

**`currval` outlived its sequence.** Sessions kept these values by name, so a new sequence had the value of a dropped one. `lastval`
also followed a first `setval`. They now use the identifier of the sequence's first counter, which `RESTART` keeps.

**A failing `INSERT` evaluates its later rows,** since keys are checked in one round after all rows are computed. Their `nextval` calls left a gap,
and their errors replaced that of the first invalid row. Checking each row first would take a round trip per row. After a failure, the statement
now finds the first invalid row, reports its error, and returns the later sequence values as a replay does.

**Open:** notices and `setval` calls of the later rows still take effect. Checking the earlier rows before each such effect
would raise their violation inside the function, whose handler could catch it.

**Tests.** `SequenceDifferenceTest`, with one expected failure, and `teller-first-error.sql`.
