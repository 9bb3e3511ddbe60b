# A job's record has the backup key and the S3 credentials

- **Found by:** the project's own documentation.
- **Symptom:** A copy of a data directory revealed both, also after the job had ended and until its log and files were rewritten.
- **Cause:** Any node must be able to continue the job, so the record had them in plain text.
- **Fix:** `SecretCipher` encrypts them with a key from the cluster's password, which is in no data directory. That begins with protocol version 9; repeating `backup --continuous` encrypts an older archive's.
- **Cost:** After a change of the password, the archive stalls until its command is repeated, and a running snapshot or restore fails. Whoever can read a node's configuration can still decrypt them.
- **Follow-up:** The reviewer of this fix changed the password node by node. An exporter's 28P01 then failed the archive, which now retries it.
- **Test:** `BackupSecretTest`, `ArchiveHealthTest.rollingChangeOfPasswordLeavesNoGap`.
