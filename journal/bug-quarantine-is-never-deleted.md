# Quarantined copies are never deleted (open)

- **Found by:** reading.
- **Symptom:** A quarantined copy keeps deleted data on disk. With three copies, a node refuses to start after a fourth corruption.
- **Cause:** A copy can hold the only record of acknowledged updates, and a node cannot tell whether it does.
- **Fix:** None, since an automatic deletion could lose data. A node also still opens no port on an exhausted disk, and stops at other I/O errors.
- **Test:** `QuarantineLimitTest`, an expected failure.
