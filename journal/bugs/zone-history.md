# Some zones are an hour off before 1970

- **Found by:** the tester of clients.
- **Symptom:** Oslo in 1962 and Stockholm in 1948 differ from Debian's PostgreSQL.
- **Cause:** The IANA database merges zones that agree since 1970, and the JDK ships that form. Debian builds it with
  the optional older histories.
- **Fix:** `ZoneHistories` joins a generated history up to 1996 with the JDK's later rules, so the JDK's updates still apply.
  The JDK lets no provider redefine a name, so these zones have a prefix internally.
- **Cost:** A generated file of 39 kB.
- **Test:** `PostgresDifferenceTest.knowsTheSummerTimeOfOsloBefore1970`.
