# Padding or failed logins could hide a statement from the audit log

- **Found by:** a review of the documented limits.
- **Symptom:** A comment of 4,096 characters cut a `GRANT` out of its line, without a mark. While the disk stalled, 4,096 failed logins displaced all later events. No line was synced.
- **Cause:** All fields had one short limit, and all events shared one queue.
- **Fix:** A statement keeps 1,048,576 characters, and a cut field reports its length. Schema changes and calls have their own share of the queue. A `commit` event is synced.
  Sessions still do not wait for the log, since one hung disk would then block all logins and revocations at its node.
- **Cost:** Up to 32 MiB of heap while the disk stalls, and a sync for each schema change.
- **Test:** `AuditFilesTest`. No test covers the sync.
