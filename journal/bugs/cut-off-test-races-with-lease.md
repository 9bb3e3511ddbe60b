# The test of a cut-off site expected refusals during a valid lease

- **Found by:** repeating `CutOffSiteTest` with random delays in its set-up. One of ten runs failed, and three of four once the site was made the leader.
- **Symptom:** a fresh read at the cut-off site succeeded.
- **Cause:** the other nodes stop in turn and hand their leadership on, so the site can end as the leader with a new lease. Its reads are fresh until that expires, as the guarantees say.
- **Fix:** the test waits for the 2 s that the guarantees allow, and then asserts the same refusals.
