# A TLS client's close does not cancel its statement

- **Found by** the tester of clients.
- **Symptom:** a client sent `close_notify` and waited for the answer before it closed its socket. Its statement went on waiting for a lock, and committed 5 s later.
- **Cause:** only the end of the TCP stream counted as a disconnection, and nothing decrypted input while a statement ran.
- **Fix:** unread input of a TLS connection triggers the periodic connection check, which decrypts up to 16 KiB ahead. So does the check before a commit.
- **Cost:** a busy TLS connection sets a timer up to five times a second.
- **Test:** `TlsTest.closeNotifyCancelsTheRunningStatement`.
