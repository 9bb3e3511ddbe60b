# A client whose host vanishes keeps its locks (partly fixed)

- **Found by** the review of documented limits.
- **Symptom:** the locks stayed for 20 s, or for the 15 minutes of `tcp_retries2` if output was unacknowledged. The contract says 1 s.
- **Cause:** only TCP keep-alive revealed a silent host, and TCP sends no probes while it retransmits.
- **Fix:** `KeepAlive` probes every second once a transaction has held locks for a second. `SilentPeers` finds unanswered retransmissions and
  window probes with `TCP_INFO`. It first parsed the kernel's socket tables, which took 1 to 3% of a core per node on a machine with 3,000 connections. `TCP_USER_TIMEOUT` was rejected, since it also ends a healthy client that reads slowly.
- **Measured** on a node, once each, with a filter that drops all input of the client's socket: a waiting writer got the row after 3.2 and 4.0 s,
  and after 8.7 s with unacknowledged output. A transaction survived 1.9 s of silence, and a session without locks 9 s.
- **Second fix:** a session with locks is checked every 0.5 s, and `TCP_RTO_MAX_MS` (Linux 6.15) keeps its retransmissions and window probes 1 s apart.
  Measured once each: 3.6 s when idle, 4.1 s with unacknowledged output, and 5.4 s after 15 s with a full window.
- **Third fix:** closing the socket for unanswered output did not end a running statement, which kept its locks until it finished. It now counts as a disconnection.
- **Failed attempt:** heartbeats. A session with locks sent a ParameterStatus message after 200 ms without a packet, and was closed if that stayed unacknowledged for 450 ms while another session waited for it.
  The second condition was to spare most healthy clients in a short outage. On three real nodes, a waiter got an idle holder's row after 0.64 to 0.91 s in 12 trials.
  But every write that takes over 200 ms then has messages in its response that PostgreSQL never sends there, and `ReplayTest.limitsReplayCount` failed on four of them. They also fill the receive buffer of an idle client,
  so they would have to end after minutes. The attempt was removed. Heartbeats only for idle sessions that a leader reports as blockers would avoid most of that, and were not built.
- **Still open:** the 1 s. TCP sends its first probe after 1 s at the earliest, and the protocol has no heartbeat. A stopped process, or a proxy in
  front of a vanished host, answers all probes, so only `idle_in_transaction_session_timeout` ends it. On older kernels window probes back off to 2 minutes, so a
  client that had long stopped reading takes longer. An older transaction takes such locks at once.
- **Cost:** one thread. A network outage of over 2 s can end a session with locks, and one of over 12 s another with unacknowledged output.
- **Test:** `VanishedClientTest`, with `busySessionLearnsThatItsOutputIsUnanswered` for the third fix. Its `silentHostIsDisconnectedWithinOneSecond` is an expected failure.
  `SessionKeepAliveTest` reads the timers of a real session, with and without TLS. The first drops a client's packets with a socket filter.
