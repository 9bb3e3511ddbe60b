# A client whose host vanishes keeps its locks (partly fixed)

- **Found by** the review of documented limits.
- **Symptom:** the locks stayed for 20 s, or for the 15 minutes of `tcp_retries2` if output was unacknowledged. The contract says 1 s.
- **Cause:** only TCP keep-alive revealed a silent host, and TCP sends no probes while it retransmits.
- **Fix:** `SilentPeers` reads the kernel's socket tables every 7 s, and the node closes a connection with six unanswered retransmissions or
  window probes. `TCP_USER_TIMEOUT` was rejected, since it also ends a healthy client that reads slowly.
- **Still open:** the 1 s. Keep-alive timers count whole seconds, so the shortest detection takes 2 s, and one lost probe would then end a healthy
  session. Window probes back off to 2 minutes, so a client that had long stopped reading takes longer. An older transaction takes such locks at once.
- **Cost:** one thread. A network outage of over 12 s can end a session with unacknowledged output.
- **Test:** `VanishedClientTest`, whose `silentHostIsDisconnectedWithinOneSecond` is an expected failure. It drops no packets.
