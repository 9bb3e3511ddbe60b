# A commit evaluates a user's arithmetic on the node loop (open)

- **Found by:** the tester of privileges.
- **Symptom:** A transaction scanned with 30 conditions `n * n > 1`, and 600 rows then got numbers of 60,000 digits. Its commit caused six elections, and a teller on another table waited 10 s.
- **Cause:** `FilterValidator` tests changed rows against the filter on the node loop. It bounds their number, but `DeferredUpdate.isCheap` admits `numeric` operands of any size.
- **Fix:** Not attempted. A large row could count as changed without the test.
- **Test:** `OpenSecurityBugsTest.commitMultipliesNoLargeNumbersOnANodeLoop`, with one row.
