# Two differences in sequences (open)

**Found by** the tester of writes, and by reading. `SequenceDifferenceTest` shows both as expected failures.

**`currval` outlives its sequence.** After a sequence is dropped and created again, `currval` returns the old one's value in place of
55000. Sessions keep these values by name, and a sequence has no lasting identifier: its counter's changes at `RESTART`, which must
keep `currval`. A fix needs such an identifier in the catalog. It was not attempted.

**A failing `INSERT` evaluates its later rows.** Their `nextval` calls leave a gap, and their functions' notices and `setval` calls
take effect. Keys are checked in one round after all rows are computed, unless a function reads the target table. Checking each row
first would take a round trip per row for every serial column, so it was not built.
