# The console stops refreshing without saying so (fixed)

- **Found by:** an operator's trial of the console.
- **Symptom:** With a word selected or a tile focused, the page still showed a healthy cluster 30 s after a node's death, with "Live" ticked. While the console's node is paused, "Log out" keeps the token until its request times out. Each refresh also resets a table's horizontal scroll.
- **Cause:** `refreshUnlessBusy` in `main.js` postpones the refresh without a limit or a mark, since a refresh replaces all elements.
- **Fix:** Only a selection within the data pauses the page, and a banner says so. Another one appears when a reply takes 5 s. "Log out" forgets the token first, and a refresh keeps the horizontal positions.
- **Test:** `ConsoleTest.pageThatIsNotRefreshedSaysSo`.
