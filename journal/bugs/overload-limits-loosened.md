# Overload delayed the loop for 369 ms, and refusals outlasted it

- **Found by:** the auditor of the history: two limits of `AdmissionQueueTest` had been raised, from 200 to 400 ms and from 2 to 3
  s.
- **Symptom:** in virtual time, a burst of prepares delayed the loop by 369 ms, and 1,626 requests were refused over 2 s after an
  overload had ended.
- **Cause:** prepares could use twice the limit even at the idle limit of 1,024. Refusals were paced even when no client retried.
- **Fix:** prepares get 128 to 512 further permits. The pace doubles while the backlog does not grow between ticks.
- **Not restored:** the test still stops its load at 10,000 waiting requests, and so expects a demand factor of 3 to 8. A node's sessions are limited too, and paced refusals cannot drain an unbounded queue.
- **Test:** `AdmissionQueueTest.sixfoldOverloadKeepsTheGoodputAndTheLease`, with 200 ms and 2 s.
