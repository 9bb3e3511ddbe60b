# A lock waiter got 57P03 in an ordinary failover

- **Found by:** the tester of the core.
- **Symptom:** Statements had waited 2.8 to 3.5 s for a row lock when the leader paused. A few of 72 got "cannot reach a majority" 1.2 to 1.7 s later, although two of three voters ran.
- **Cause:** A statement that is 4.2 s old is refused after a stall of 1.6 s. A waiter's stall counts from the leader's last answer, up to 0.4 s before the fault, which left 1.2 s for the failover.
- **Fix:** That rule no longer applies once the gateway knows that another node has replaced the leader of the wait. An election shows a majority. The call's own timeout and a known loss of the majority still refuse it.
- **Rejected:** A longer stall would make the refusals at a cut-off site late. Counting only stalls that begin within 3 s instead of 3.4 s would leave waits of up to 3.4 s exposed.
- **Cost:** If the new leader fails too before it answers, the refusal can arrive more than 5 s after the statement's start.
- **Limit:** A gateway that has not heard of a new leader by the deadline cannot tell a slow failover from an outage, and still refuses, so that 57P03 arrives within 5 s.
- **Test:** `RefusalCauseTest.lockWaiterOutlastsAFailoverThatEndsAtItsDeadline`. The tester's script failed in its first round without the fix, and passed ten rounds with it.
