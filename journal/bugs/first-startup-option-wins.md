# The first of repeated startup options won

- **Found by** the tester of connectors.
- **Symptom:** `-c muro.max_staleness=5min -c muro.max_staleness=0` gave stale reads.
- **Cause:** `putIfAbsent`, which gives startup parameters precedence over options, also applied among the options.
- **Fix:** options are collected first.
- **Cost:** none.
- **Test:** `SessionLifecycleTest.lastOfRepeatedStartupOptionsWins`.
