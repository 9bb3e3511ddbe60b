# `backups expire` cannot free a full S3 location (open)

- **Found by:** the tester of the operator's tools.
- **Symptom:** a MinIO server with a full disk refuses every `PUT` with 507. The expiry fails with that error and deletes nothing, so the archive stays stalled. No backup is damaged.
- **Cause:** an expiry stores empty markers before its first deletion, and only a directory does that without space.
- **Why the markers stay:** a snapshot reuses any object with its content's name. Without a marker, a paused expiry's deletion can remove an object that a later, complete snapshot has reused, and the expiry's own first deletions make room for that snapshot.
  No check before the deletion closes that window. It would trade a stalled archive for a [lost backup](expiry-deletes-needed-backups.md).
- **Fixes to try:** let a snapshot reuse only the objects of its cluster's newest snapshot, which needs a new protocol version. Or delete the expired changes first, which no snapshot shares, and then repeat the marker;
  that frees nothing in a location without an archive. Neither was built: there was no time for the review that deletions need.
- **Test:** `BackupExpiryTest.expiryFreesALocationThatRefusesEveryNewObject`, an `@ExpectedFailure`.
