# Concurrent reads of wide rows got 57P03 without a fault

- **Found by** the tester of limits.
- **Symptom:** six clients each read a row of 3.2 MB over a link of 100 Mbit/s. 15 of 18 reads got 57P03, and another session's updates 40003.
- **Cause:** an attempt timed out after 1 s while its response was still queued. Each repetition added another response to that queue.
- **Fix:** a large, late response extends the timeouts of the calls that can be queued behind it, by at most 1 s from its arrival.
- **Second fix:** beyond 48 MiB the send queue drops responses, and their calls learned that only after their deadline. A read whose extended timeout
  expires now counts as held by its replica, and is sent again. A full queue also accepts 256 KiB of small messages, so it drops no answer of a commit.
- **Cost:** small requests on that link wait behind the large responses, for 3 s with 12 such clients.
- **Test:** `WideReadTest` and `FramingTest`.
