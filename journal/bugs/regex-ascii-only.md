# Regular expressions knew only ASCII

- **Effect:** `'BÄCKEREI' ~* 'bäckerei'` was false, and `regexp_replace(name, '\W', '', 'g')` erased a Cyrillic name.
- **Cause:** The translation used the JDK's ASCII classes. The differential tests ran PostgreSQL in the locale C, which hid that.
- **Rejected:** The JDK's `UNICODE_CHARACTER_CLASS` and `UNICODE_CASE`. With them `\d` matches Arabic digits, `\s` a no-break space, and `k` the Kelvin sign, unlike in PostgreSQL.
  A table of glibc 2.36's classes would be exact for that library only, and would need every index on `lower` rebuilt.
- **Fix:** `CharacterClasses` applies glibc's rules to the JDK's Unicode properties, and expands case as PostgreSQL does. The JDK's lookbehind counts UTF-16 units
  unless the pattern has a literal supplementary character, so the translation adds one with `{0}`.
- **Tests:** `CharacterClassAgreementTest` compares every assigned character, and `RandomScalarTest` has the family `UNICODE_TEXT`.
