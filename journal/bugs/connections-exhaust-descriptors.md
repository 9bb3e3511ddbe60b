# Connections that never log in ended a node (fixed)

- **Symptom:** with an `RLIMIT_NOFILE` of 1,024 and 1,000 idle connections, the log could not create its next segment, and the node exited.
- **Cause:** no use of descriptors knew the limit. The SQL port allowed 5,120 connections or more, the peer port any number, and RocksDB
  kept every table file open, which is 6,600 files for 220 GB.
- **Fix:** `DescriptorShare` gives each use that grows with clients or data a percentage of the limit, and leaves 18% unassigned.
  The peer port closes its oldest unfinished handshake, since refusing the newest would let idle connections keep peers out.
- **Rejected:** counting the open descriptors at each `accept`, which reads all of `/proc/self/fd`. A spare descriptor for the log
  would not help RocksDB, which opens its own files.
- **A second form,** found by CI as an intermittent failure: a node whose limit was lowered to 1,024 while it ran had 971 descriptors open, and more on a machine with more loops. The HTTP server
  kept the 256 connections of its start, and each rejected SQL client held a descriptor until a loop closed it. The SQL share now makes up for the HTTP server's excess, and the acceptor closes a rejected socket itself.
- **Test:** `DescriptorLimitTest` floods all three ports, and counts the open descriptors.
