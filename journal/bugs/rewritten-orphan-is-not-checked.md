# A row that its transaction has written is not always checked again (open)

- **Found by** the seeded comparison of cascades.
- **Symptom:** PostgreSQL checks the unchanged foreign keys of an updated row if the transaction has written it before, and so gives 23503 for an orphan. Muro does so only [within one statement](actions-precede-checks.md). It stores no new orphan.
- **Fix:** Not tried across statements. The write buffer cannot tell, since it also has the rows that only moved with their parent, and a separate set of rows would cost every write.
- **Test:** `OpenSchemaBugsTest.secondUpdateOfAnOrphanChecksItsKey`, an expected failure.
