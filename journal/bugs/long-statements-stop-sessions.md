# Two long statements stopped a node's other sessions

- **Found by** the tester of resource limits.
- **Symptom:** while two `DO` blocks computed at a node with two cores, another session's `COMMIT` took 27 s.
- **Cause:** sessions that have computed for 2 ms run on a pool with one thread per core, and virtual threads are not preempted.
- **Fix:** a task that has waited 20 ms for that pool gets a platform thread (`LongTaskPool`). Yielding in cancellation checks would have missed every loop without a check.
- **Cost:** up to one thread for each computing session.
- **Test:** `LongTaskPoolTest`.
