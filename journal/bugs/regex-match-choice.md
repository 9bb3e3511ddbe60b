# Regular expressions returned other text than in PostgreSQL

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** Non-greedy quantifiers and groups gave other matches, `a|ab` got 0A000, and a group that repeated
  thousands of times got 2201B.
- **Cause:** The JDK takes the first match that its backtracking reaches. PostgreSQL takes the longest or shortest match
  of the whole pattern, and then divides it from left to right.
- **Fix:** The package `regex` parses the pattern. The JDK still finds where a match starts. `PositionSearch` finds its
  end by advancing sets of positions, and also the start if the JDK overflows its stack. `GroupAssigner` divides the
  match. Sets of positions cannot express a back reference, so there they use the group's pattern, and
  `GroupAssigner` backtracks until the copies match. Trying all such ends made `(.)\1+` cubic, as a tester showed,
  so the JDK first rules out starts and ends (`BackReferenceWorkTest`).
- **Test:** `RandomScalarTest` (`REGEX`; 40,000 expressions agreed) and `LivePostgresTest`, with `live-edge-cases.sql`.
- **Cost:** A function that returns text reads each match again, and once more per group. Syntax that only the JDK has,
  such as `a++`, gets 2201B.
- **Empty matches at the end:** PostgreSQL misses the empty match of `'ab' ~ '($)?(a{0})\1'`, against its manual. With back references it tries the starts in ranges,
  each up to the earliest end of a possible match, and begins no further range at the end of the text. `RegexMatcher.skipsTextEnd` computes those ranges, only when the first match is at the end.
- **Missed matches:** Seed 8802 showed that the JDK rules out valid starts. An empty iteration ends its loop, as in `((?=a)a*){2}b`, and its
  backtracking does not restore the inner group of `((.){2}.)*(.b)\2`. Such patterns now use the slower `PositionSearch`
  (`teller-repeated-patterns.sql`). The JDK still evaluates the inside of a lookaround.
- **A lost preference:** Seed 32 showed that PostgreSQL ignores the `?` of `(b){1,1}?` at the end of a branch, so `((b){1,1}?)c*` is greedy. The parser
  now does too.
- **A search aimed at back references:** 387 of 150,000 random patterns with many references and empty matches differed at first. Beside the ranges above, it showed two missed matches: the limit on empty iterations
  counted UTF-16 units instead of characters, and the JDK restores no group inside a repeated one, as in `(?:(.))*a\1`. `teller-repeated-patterns.sql` has all three.
