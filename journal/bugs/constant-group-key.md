# A constant in `ROLLUP` made the grand total NULL

- **Found by:** the tester of queries.
- **Symptom:** `SELECT 100, channel, sum(amount) * 100 ... GROUP BY GROUPING SETS ((1, 2), ())` had a NULL total. A
  string constant as key was never NULL.
- **Cause:** Every expression that equaled a key was replaced by it, constants too. A string key no longer equaled its
  select item once it had the type text.
- **Fix:** A constant key is only the select item that `GROUP BY` names, and keys get their type after they are matched.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql` and `ReportGenerator.generateEdgeCase`.
- **First attempt:** Two spellings of one volatile key became two keys, as the tester of this change found. Only
  select items are told apart now.
