# Closed connections exhaust native memory

- **Found by:** the tester of libraries.
- **Symptom:** 260,000 connections from another address, without a login, took a node above its 4 GiB.
- **Cause:** Each got a BoringSSL engine, which only a finalizer freed, after a major collection.
- **Fix:** The engine is released when its connection ends.
- **Test:** `TlsTest.releasesTheEngineOfAClosedConnection`.
