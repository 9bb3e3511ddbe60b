# Sequence values did not ascend across nodes

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `nextval` could return less than another node had already returned. PostgreSQL allows that only with `CACHE` above 1.
  An outbox reader (`id > last`) missed 58 of 90 events that were committed one after another at three nodes.
- **Cause:** Each node issued values from its own block.
- **First attempt:** One commit in the system group for each value. With three sites 37 to 69 ms apart and six clients, that gave 27 values/s against 2,041
  with blocks, and 100 values in one statement took 4 to 14 s against 0.02 s (one run).
- **Fix:** [One leaseholder](../ordered-sequences.md) issues the values of a sequence without `CACHE`.
- **Tests:** `SequenceDifferenceTest.valuesAscendAcrossNodes` and `outboxReaderMissesNoEventThatIsCommittedInTurn`, `SequenceSimulationTest`.
