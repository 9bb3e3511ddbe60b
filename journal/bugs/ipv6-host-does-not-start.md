# A host with an IPv6 address did not start

**Found by** the tester of operator mistakes and disk faults.

**Symptom.** `cluster start` for the host `::1` failed with `ClassNotFoundException`.

**Cause.** The address named the host's directory, and its colons split the class path.

**Fix.** The directory's name has underscores instead. The SQL probe puts such an address in brackets.

**Cost.** None.

**Test.** `SeparateHostsTest.directoryOfAnIpv6HostCanBeOnAClassPath`.
