# One full disk stopped all commits

**Found by** the tester of operator mistakes and disk faults.

**Symptom.** With three disks of 900 MiB, one of them full, updates failed with 53100 for good. The leader had 600 MiB of log.

**Cause.** The others kept up to 2 GiB of entries for the follower that could not store them, whatever their own free space.

**Fix.** While less than twice the `low` threshold is free, a node gives up its oldest retained segments, eight per half second. Starting only at
`low` would have failed commits meanwhile. A follower that is down had the same effect, so the rule does not depend on the follower's disk.

**Cost.** On a small disk, that follower needs a snapshot sooner.

**Test.** `LogRetentionTest`.
