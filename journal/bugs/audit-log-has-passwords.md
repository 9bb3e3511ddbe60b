# The audit log had passwords, and lacked denials

- **Found by:** a reviewer of the code, and the testers of privileges and of libraries.
- **Symptom:** A password in a `DO` block, a routine's body or a function's argument was logged. A denied `COPY` or `SET ROLE` was not. Events that a full disk
  lost were not counted.
- **Cause:** Only top-level statements were masked. Only errors that passed `translateError` were logged. `FileHandler` swallows write errors.
- **Fix:** Bodies and routine calls are logged without constants. The privilege check and `SET` log their denials. A failed write counts as dropped, and reopens the file.
- **Cost:** The log no longer shows the constants of those statements.
- **Test:** `HiddenValuesTest`, `AuditFilesTest`.
