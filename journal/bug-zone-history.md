# Some zones are an hour off before 1970 (open)

- **Found by:** the tester of clients.
- **Symptom:** Oslo in 1962 and Stockholm in 1948 differ from Debian's PostgreSQL.
- **Cause:** The IANA database merges zones that agree since 1970, and the JDK ships that form. Debian builds it with
  the optional older histories.
- **Fix:** None. The JDK cannot load other rules for a name that it defines, so this needs a zone database of Muro's
  own, which the JDK's updates would no longer keep current.
- **Test:** `PostgresDifferenceTest.knowsTheSummerTimeOfOsloBefore1970`, an expected failure.
