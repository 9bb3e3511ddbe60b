# A duplicate key in a staged commit got 40001

- **Found by:** a tester of reports, with a bulk `COPY` of 30,000 rows.
- **Symptom:** "kept refusing the commit", which tells the client to retry, instead of 23505.
- **Cause:** The leader released the transaction's locks at the duplicate, but answered only once its log was applied. A later chunk got a new grant.
  If that answer came first, the gateway took it for lost locks and staged again, eight times.
- **Fix:** No refusal of a chunk releases locks; the gateway does. Making the gateway wait for all answers before a retry was rejected, since a dead leader would delay it.
- **Test:** `LargeTransactionTest.duplicateKeyOfAStagedChunkIsReportedBeforeLaterAnswers`.
