# A scrub skips the partitions of Bloom filters

- **Found by:** the tester of libraries.
- **Symptom:** It succeeded with a damaged byte there, which the next restart met.
- **Cause:** RocksDB's verification reads only a filter's top-level index.
- **Fix:** The file is opened with a filter policy and a cache, which reads and checks each partition.
- **Test:** `RocksCorruptionTest.verifierFindsDamagedFilterPartition`.
