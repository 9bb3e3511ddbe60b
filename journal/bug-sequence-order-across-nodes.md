# Sequence values do not ascend across nodes (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `nextval` can return less than another node has already returned. PostgreSQL allows that only with `CACHE` above 1. Values stay unique.
- **Cause:** Each node issues values from its own block.
- **Attempt:** A node can know of another's last value only by a message after its call begins, so each value needs a wide-area round trip.
  Sequences with a small range work that way. With three sites 37 to 69 ms apart and six clients, one gave 27 values/s against 2,041 with blocks,
  and 100 values in one statement took 4 to 14 s against 0.02 s (one run). Batching at the leader would raise the rate, but every insert would
  still wait for the system group, and all sites would write at one end of the key's index. The blocks stay.
- **Test:** `SequenceDifferenceTest.valuesAscendAcrossNodes`, an expected failure.
