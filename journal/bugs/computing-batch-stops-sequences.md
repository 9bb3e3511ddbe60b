# A computing batch stopped its node's sequences

- **Found by:** the tester of loads.
- **Symptom:** while as many chunks computed as the node had cores, inserts with a `serial` key got 57P03 at other nodes.
- **Cause:** chunks run on virtual threads, which are never preempted, and so held all carriers of the node's background tasks.
- **Fix:** the cancellation check of a batch's statements yields every 10 ms, as that of a backfill does.
- **Test:** `BackgroundYieldTest`.
