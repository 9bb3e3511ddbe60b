# A computing batch stopped its node's sequences

- **Found by:** the tester of loads.
- **Symptom:** while as many chunks computed as the node had cores, inserts with a `serial` key got 57P03 at other nodes.
- **Cause:** chunks run on virtual threads, which are never preempted, and so held all carriers of the node's background tasks.
- **Fix:** the cancellation check of a batch's statements parks its thread every 10 ms, as that of a backfill now does. `Thread.yield` did not help with 16 chunks on
  four carriers: it rotates a carrier's own queue, and threads that the node loop wakes never get their turn.
  The simulated clock does not park: with the JDK's timer, 10 of 497 simulation runs failed, and none of four of those failed again.
- **Test:** `BackgroundYieldTest`.

**Partly open.** The original reproduction still gets 57P03 now and then: in 3 of 5 runs at 4af9145f or cba2e6b6, and 1 of 4 at ea7b8f51, on a shared machine. There was no time to find the cause, or to write a test.
