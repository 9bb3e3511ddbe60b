# One client blocks the HTTP port

- **Found by:** the tester of libraries.
- **Symptom:** An HTTPS client that stopped reading blocked `/health` from 60 s later. So did 256 idle connections.
- **Cause:** The JDK's server closes a TLS connection under a lock that each request needs, and that close waits for the blocked write. At its limit it can only refuse new connections.
- **Fix:** The port uses Netty, which never blocks. At the limit it closes the oldest connection of the client that has the most.
- **Cost:** Of pipelined requests, only the first is answered.
- **Test:** `HttpLimitsTest`. The test of the limit expected the new connection to be refused; it now expects the oldest to be closed.
