# Stale reads reported future times after wall clocks were corrected

- **Found by:** the tester who checked recorded histories.
- **Symptom:** After two of three wall clocks had been a day ahead for 6 s, every stale read's notice was a day ahead, also after
  all nodes restarted. A result then lacked updates from before its reported time.
- **Cause:** The notice printed the snapshot's timestamp, and timestamps can never go back.
- **Fix:** Nodes exchange their timestamps with their wall times, so each knows when any are more than 300 ms ahead. A copy's
  freshness samples record that, and the physical time of their polls. While timestamps are ahead, the gateway asks a copy of
  every group for the newest poll that the snapshot covers, and reports the earliest. Subtracting the copy's age from the present
  time was rejected: its drift margin would have made every notice inexact.
- **Cost:** Only while timestamps are ahead: one more round of messages per stale snapshot, and the result can also hold updates
  from after its reported time. Two messages and the freshness file gained fields.
- **Test:** `StaleReadTimeTest`.
