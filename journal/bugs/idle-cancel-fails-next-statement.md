# A cancel request to an idle session failed its next statement

- **Found by** the testers of clients and of transactions.
- **Symptom:** `COMMIT` got 57014 a second after the request.
- **Cause:** the confirmation at Sync left a listener that ended the transaction.
- **Fix:** there are no listeners any more, and an idle session ignores the request.
- **Cost:** none.
- **Test:** `CancellationScopeTest.cancelRequestToIdleSessionHasNoEffect`.
