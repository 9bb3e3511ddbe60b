# "Why here?" lists other fragments' moves (fixed)

- **Found by:** an operator's trial of the console.
- **Symptom:** For a fragment of group 2, it lists every move whose text has a 2. For one that was split off, it can list none.
- **Cause:** The link is a text filter with the number of the fragment's present group.
- **Fix:** A move's record has its keys, and the link lists the moves that overlap the fragment. A record from before protocol version 9 has no keys, and is matched by its group.
- **Test:** `ConsoleReportTest.movesOfAFragmentAreThoseOfItsKeys`.
