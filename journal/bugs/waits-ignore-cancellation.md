# Waits ignored timeouts and cancellation

- **Found by** the testers of clients, of connectors and of histories.
- **Symptom:** an `ALTER TABLE` behind another schema change ignored both timeouts and was then applied. So did `ANALYZE`, a first `nextval` and the folding of constants. A cancelled `CALL muro.place_rows` completed its move.
- **Cause:** each wait had to register its own listener, and internal transactions had no lock timeout.
- **Fix:** a session runs in a `CancellationScope`, which `Futures.await`, new key-value transactions and evaluation contexts read. A commit is an `InterruptibleFuture`, so its caller still gets the real outcome. A cancelled call cancels its move.
- **Cost:** work that must follow a cancellation has to say so, with `runUncancellable`.
- **Test:** `CancellationScopeTest.timeoutEndsWaitForCatalog` and `timeoutEndsConstantExpression`.
