# A client whose host vanishes keeps its locks (open)

- **Found by** the review of documented limits.
- **Symptom:** the locks stay for 20 s, or until `tcp_retries2` expires if output is unacknowledged. The contract says 1 s.
- **Cause:** only TCP keep-alive reveals a host that sends nothing.
- **Fix:** none; considered, not built. Keep-alive timers count whole seconds, so the shortest detection takes 2 s, and one lost probe would then end a healthy session. `TCP_USER_TIMEOUT` would bound the second case, but the JDK does not expose it or the socket's descriptor. An older transaction still takes such locks, and `idle_in_transaction_session_timeout` bounds the wait of a younger one.
- **Cost:** none.
- **Test:** `VanishedClientTest`, an expected failure. It reads the timers, and drops no packets.
