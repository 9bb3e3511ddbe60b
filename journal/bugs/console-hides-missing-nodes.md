# The console does not mark incomplete or outdated data (fixed)

- **Found by:** an operator's trial of the console.
- **Symptom:** During a partition, Sessions and Statements silently omit the nodes that do not answer. At a cut-off node, Tables shows old leaders beside a fresh time.
- **Cause:** These replies name neither the nodes that answered nor the age of the layout.
- **Fix:** A site's delegate answers only if all its nodes did. Otherwise the caller asks each of them, and the page names those that are missing. Tables warns while any node is unreachable. Cost: one request per node of a site that lacks one, and a second timeout until the failure detector has noticed.
- **Test:** `ConsoleReportTest.pagesNameTheMissingNodeOfASiteWithSeveral` and `ConsoleTest.pagesStaySmallWithAThousandNodes`.
