# The console's Terminate ended another session (fixed)

- **Found by** the tester of the console: list a session, restart its node, connect a new client, and click Terminate on the old row.
- **Cause:** the request had only the process identifier, which a restarted node reuses.
- **Fix:** it also has the session's start time. If no listed session has both, nothing is signalled, and the page says so.
- **Test:** `ConsoleTest`.
