# Results of certain sizes hung psycopg 3 over TLS

- **Found by** the tester of clients.
- **Symptom:** a `SELECT` of three values of 9,000 bytes never returned.
- **Cause:** libpq may read only 8 KiB of a 16 KiB record. Its asynchronous callers then wait on the socket for bytes that OpenSSL holds.
- **Fix:** records carry at most 8 KiB, as PostgreSQL's do.
- **Cost:** twice the records and writes for large results over TLS.
- **Test:** `TlsTest.recordsFitTheSmallestReadOfLibpq`.
