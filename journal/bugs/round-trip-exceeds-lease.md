# A group whose round trips exceeded 0.8 s committed nothing

**Cause.** Votes and acknowledgements count only for one lease, so that those of a process that has since been rolled back decide nothing.

**Fix.** The leader chooses a lease of 0.8 to 1.7 s: the round trip of its fastest quorum plus 500 ms. Its heartbeats carry that choice, and each
acknowledgement names the lease that its sender has promised. A candidate measures the round trip with its votes, also with those that come too late.

| Option | Verdict |
|---|---|
| A lease of 1.7 s for all groups | Five constants, but every failover would take 1.9 s instead of 0.9 s. |
| The lease in the group's configuration | Changing it needs a commit, which is what the group cannot do. |
| A restarted voter waits 1.9 s only if its peers report a long lease | Not built. With five voters, its old vote may count at a silent candidate whose other supporters have restarted too. |

**Cost.** Every restart waits 1.89 s instead of 0.89 s before it votes. That broke `twoOfFiveVotersRestartWhileAThirdIsDown`: the second restart ended the lease
before the first voter could recover from the leaseholder. A leader of five now takes the longest lease while a voter recovers beside a bare majority.
No failover is possible then anyway.

Requests over such links get longer timeouts too. On three real nodes with emulated round trips of 1 s, an update took 1.5 s at the leader's site and 2.1 s at another.
No lease covers round trips above 1.5 s, since a cut-off site must stop serving within 2 s. `SlowLinkTest.groupCommitsAtRoundTripsOfTwoSeconds` shows that as an expected failure.

**Tests.** `SlowLinkTest`, `BlockedMajorityTest.roundTripsTakeOneSecond` and `RaftSimulationTest.staysSafeAndResumesOnSlowLinks`.
