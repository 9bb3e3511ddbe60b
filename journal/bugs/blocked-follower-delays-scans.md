# A join took 8 to 18 s beside one hung disk

- **Found by** the tester of the operator's tools.
- **Symptom:** a join that takes 1 to 2 s was delayed after one of three disks froze.
- **Cause:** a task on that node read through its own follower, which could not catch up. Each read waited 400 ms before it went to the leader.
- **Fix:** a follower that lags while its disk hangs or is full redirects the read at once.
- **Test:** `BlockedFollowerTest`.
