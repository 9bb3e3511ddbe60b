# The console distorts percentiles and some texts (fixed)

- **Found by:** an operator's trial of the console.
- **Symptom:** Statements of 2.0 s show a p99 of 3 s. Moves shows a table named `a,b` as `a, b`, and Sessions joins a `--` comment with the next line.
- **Cause:** `DurationHistogram` interpolates within a bucket, here from 2 to 3 s. The pages split the list of names at commas, and collapse white space.
- **Fix:** Reads and commits also have a histogram with steps of 5%, up to a day; the old one ended at 7 s. Prometheus does not get it. Nodes send it once protocol version 9 is active. The pages show names and statements unchanged. Cost: one logarithm and one atomic increment per statement, not measured.
- **Test:** `ConsoleReportTest.percentileIsNearTheDurations` and `ConsoleTest.pagesStaySmallWithAThousandNodes`.
