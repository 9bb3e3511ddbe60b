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

## Round trips above 1.5 s

**Found by** the review of that fix. `groupCommitsAtRoundTripsOfTwoSeconds` had no leaseholder after 60 s.

**Cause.** The limit had two reasons. A cut-off site must stop serving within 2 s, and a restart must outwait every promise. The first needs only a limit
on the time since the last answer *arrived*.

| Option for the second | Verdict |
|---|---|
| Every restart waits 6.1 s | It would use up the 10 s in which a group must serve after a restart during an outage. |
| The restarted voter fences all others, or else waits 6.1 s | A group of five with a dead voter would always wait. |
| A marker in `/dev/shm` | A node that moves between two hosts can find an outdated one. |
| The restarted voter waits 6.1 s before it counts a removed node | Built. It delayed recoveries on fast links, so two cases of `RecoveryTokenTest` failed. The counting node now checks that it cannot have been removed. |
| [Extended promises](../../docs/internals/replication.md#extended-promises) | Chosen: no new message, and no cost on fast links. |

**Slow disks had the same effect.** With syncs of 0.9 s on all voters, a group never elected another leader: the prompt pre-vote reset the timing that the late
votes had raised. The next real campaign now keeps the delay of real votes.

**Cost.** Only above 1.52 s: a restarted voter counts 6.1 s later, an unplanned election starts 6.1 s after the last heartbeat, and a clean stop of a follower
leaves no token. The limit is now 5 s, the time after which a statement is refused. Before `--finalize` it stays 1.5 s, since an earlier release would not follow the rules.

**Tests.** `SlowLinkTest`, `ExtendedLeaseTest`, `RaftSimulationTest.staysSafeUnderRestartsWithExtendedLeases`, `BlockedMajorityTest.roundTripsTakeOneSecond` and `RaftSimulationTest.staysSafeAndResumesOnSlowLinks`.
Without the rule for probes, `ExtendedLeaseTest` loses an acknowledged entry and 2 of 17 seeds have an invalid lease. Without the rule for tokens, leases overlap.

2,000 new seeds ran: 300 in all seven mixes, and 1,700 on slow links. The seeds 500075 and 500086 of the mix with a removal time out, as they do without this change.
On three real nodes at 2 s, an update took 2.5 s at the leader's site and 4.4 s at the others, and commits resumed within 18 s of the leader's crash.
