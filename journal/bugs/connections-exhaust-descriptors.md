# Connections that never log in ended a node (fixed)

- **Symptom:** with an `RLIMIT_NOFILE` of 1,024 and 1,000 idle connections, the log could not create its next segment, and the node exited.
- **Cause:** no use of descriptors knew the limit. The SQL port allowed 5,120 connections or more, the peer port any number, and RocksDB
  kept every table file open, which is 6,600 files for 220 GB.
- **Fix:** `DescriptorShare` gives each use that grows with clients or data a percentage of the limit, and leaves 18% unassigned.
  The peer port closes its oldest unfinished handshake, since refusing the newest would let idle connections keep peers out.
- **Rejected:** counting the open descriptors at each `accept`, which reads all of `/proc/self/fd`. A spare descriptor for the log
  would not help RocksDB, which opens its own files.
- **Test:** `DescriptorLimitTest` floods all three ports.
