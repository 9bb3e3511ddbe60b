# The console distorts percentiles and some texts (open)

- **Found by:** an operator's trial of the console.
- **Symptom:** Statements of 2.0 s show a p99 of 3 s. Moves shows a table named `a,b` as `a, b`, and Sessions joins a `--` comment with the next line.
- **Cause:** `DurationHistogram` interpolates within a bucket, here from 2 to 3 s. The pages split the list of names at commas, and collapse white space.
- **Fix:** Not attempted.
- **Test:** `OpenConsoleBugsTest.percentileIsNearTheDurations`, for the percentile only.
