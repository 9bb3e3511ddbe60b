# A replica that was stopped at a merge lost its log

- **Found by:** the tester of the fix for [absent voters](absent-voter-never-counts.md).
- **Symptom:** Two groups exchanged new key spaces while C was cut off. After C's return, one wiped disk lost acknowledged rows.
- **Cause:** C stopped at a merge in both groups, and each snapshot overlapped the other replica. So C deleted one with its log, as
  if it were far behind. But it had gone on acknowledging entries.
- **Fix:** Such a replica deletes only its rows, which the voters that confirmed the merge have. It applies and sends nothing until its snapshot.
- **Cost:** None.
- **Test:** `ReturnedAbsentVoterTest.groupsThatExchangedKeysKeepTheReturnedVotersLogs`.
