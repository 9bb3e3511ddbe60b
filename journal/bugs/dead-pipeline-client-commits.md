# A killed client's pipeline kept its locks and committed

- **Found by** the tester of clients.
- **Symptom:** with more than 4 KiB of unread input, locks were held 10 s after SIGKILL, and updates committed when their lock became free.
- **Cause:** only a read reveals the end of a stream, and the read-ahead buffer was full.
- **Fix:** the buffer grows to 1 MiB before a commit and during a stalled statement, within a 64th of the heap for all sessions. Beyond that the end may still be in the client's kernel, so the session sends ParameterStatus every 200 ms, which a closed socket answers with a reset.
- **Cost:** behind more than 1 MiB, a disconnection takes up to 600 ms to notice, and a commit within that time is applied.
- **Test:** `CancellationScopeTest.disconnectionBehindUnreadInputReleasesLocks`.
