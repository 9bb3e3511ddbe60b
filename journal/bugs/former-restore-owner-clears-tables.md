# A restore's former owner emptied every table

- **Found by:** the tester of backups.
- **Symptom:** the owner of a restore was paused in its last stage. Another node completed the job, and clients wrote. When the owner resumed, all tables were empty.
- **Cause:** any node could take the next catalog version for a stage, and `clearSpans` passed every fence. The former owner found the restored catalog deleted, took an empty one,
  and cleared all key spaces that this did not list. The same gap let a former owner write snapshot rows over live ones, or revert a restore over new tables. A delayed clearing of a
  dropped table or of a rewrite's old copy could hit a later restore, which uses the key spaces again.
- **Fix:** a stage's version is committed together with the job's fence. Each clearing carries the version under which its spans were unused, and the group's leader rejects it below a
  higher fence. The clearing of dropped spans also reads, after it has chosen that version, whether it is still due. Placing groups and repairing a node check the ownership first.
- **Test:** `FormerOwnerTest` pauses the owner, or delays its messages, at offsets across each kind of job.
- **Cost:** the message `FencedClear` needs protocol 9. A restore is refused until an upgrade is finalized; with only a warning, a reviewer lost a table in that state. A restore makes six more catalog commits.
