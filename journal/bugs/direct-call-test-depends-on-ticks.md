# `NettyTransportTest` failed under load (fixed)

- **Found by** the audit of the project's history. The case of direct calls failed once at a load average of 120.
- **Cause:** the test. It required an answer to the first of 100 calls, but blocked the peer while it built 12 MB of requests, and the dialer rightly declines calls after two silent ticks.
- **Fix:** the test holds the dialer's ticks during that phase. Its assertions are unchanged.
