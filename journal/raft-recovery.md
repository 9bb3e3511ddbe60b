# Recovering from an old or empty disk

## Problem

A voter that returns with an empty or rolled-back disk has forgotten votes and acknowledgements. With plain Raft it can
then elect a leader that lacks acknowledged writes. An old disk cannot be recognized locally. With recovery disabled,
26 of 202 simulation tests fail.

## Options

1. **A disk identity in the configuration, and incarnations on every vote and acknowledgement.** The starting design.
   Not built. The identity catches only an empty disk, so rollback needs a recovery protocol anyway, and that protocol
   covers the empty disk too. Identities would have needed an exchange at bootstrap, and a membership change for each
   group of a wiped node. Incarnations must also reach the leader through third nodes: otherwise it can add an
   acknowledgement from before the rollback to one that arrives after the recovery.
2. **Expiring votes and acknowledgements.** Chosen. Leases already assume bounded clock rates, and a restarted node
   already waits for one lease period. If the leader counts an acknowledgement only for a lease period from the send
   time that it echoes, every decision that used the old process is made before the new one sends its first probe.
   Heartbeats renew the acknowledgement, so it costs one comparison per follower and commit.

The cost of 2: a group whose round trips exceed 1 s commits nothing, and a new cluster elects after 1.1 s, not at once.

## What the recovering replica adopts

Copying the most up-to-date log needs a transfer between followers, possibly a snapshot. The replica adopts only that
log's last position, the floor, and refuses candidates below it. The leader brings the entries as usual.

Three first guesses were wrong, each found by working through an example before the simulator existed:

- *Store the floor and report it to others.* The floor can be an uncommitted entry whose only holder then loses it. No
  log can ever reach it, and it spreads at the next restart. So the floor is not stored, replies carry real positions,
  and probing continues until the floor is reached, keeping the lowest result.
- *A removed replica can forget everything.* Take {A, B, C} changed to {A, D, E}. B missed the change, C is deleted, and
  A is rolled back. All of the old voters answer A, and A and B revive the old configuration. So a removed replica keeps
  a tombstone, and recovery uses the configuration of the most up-to-date reply.
- *A group created by a split is new, so it needs no recovery.* A rolled-back node applies the split a second time. A
  child skips recovery only if the split lies above the parent's floor.

## Evidence

2,000 seeds pass, each 60 s of faults on five nodes with up to three groups. An earlier run of 1,500 had five liveness
failures; in the four examined, a group had no leader and too few voters had a replica, because they had skipped its split or were wiped.
Only a leader asks for snapshots. The replica layer lets any replica supply one in that case, and the test host had not
modelled it.

Removing one safeguard at a time shows what the tests detect:

| Removed | Failures among 202 simulation tests | Scripted test that fails |
|---|---|---|
| Recovery | 26 | Several |
| The floor in votes | 6 | `voterWithBadDiskElectsNoLeaderThatLacksAcknowledgedWrites` |
| The follower's promise not to vote | 1 | `followerWithLiveLeaderRefusesVotes` |
| Expiry of acknowledgements | 0 | `acknowledgementFromBeforeRollbackDoesNotCommit` |
| The outgoing majority of a joint configuration | 0 | `jointConfigurationNeedsBothMajorities` |
| Committing only entries of the current term | 0 | `entryOfEarlierTermIsNotCommittedByCountingItsReplicas` |

Random faults rarely produce the last three situations, so they rest on the scripted tests.

## Found in review

- *A wiped former voter revived an obsolete configuration.* Take {A, B, C} changed to {A, D, E} again. B missed the
  change, A is rolled back, and C is wiped, which erases its tombstone. Only one current disk is bad, yet all old voters
  answered, and two leaders were elected in one term. I first thought that this needed a stronger assumption, because to
  Raft it looks the same as a wiped current voter whose peers restarted. The replica layer can tell them apart: it gives
  a voter a replica only after the system group's nodes confirm the descriptor. So an empty answer no longer counts. The
  cost is that a wiped voter of a leaderless group needs its snapshot before the others finish their recovery.
- *Forced recovery ignored the voters that still answered.* Forced right after a start, it took the local log as the
  floor before any answer had arrived, and lost a write that a reachable voter held (8 of 8 seeds). It now probes for 1 s.
- *Forced recovery kept a floor that only a dead voter held.* The group stayed without a leader, and nothing reported
  it, because a replica with a floor no longer counted as recovering. Old answers are now dropped, and the state is reported.

Two former voters can both be rolled back to before a change that the third has missed. Only [nodes outside the group](bugs/moved-group-revived.md) can tell.
The Raft simulation's state machine did not model them, so one seed in 1,200 revived a moved group. It now reports moves, and
`RaftScenarioTest.formerVotersWithOldDisksDoNotReviveTheirGroup` is that schedule.

## Restarts during an outage

With one site down, restarting one other node blocked its groups and the catalog until the site returned. The survivor
cannot tell that from a history in which the other two committed without it and the restarted disk was then rolled back.

| Option | Verdict, by argument |
|---|---|
| Log that the silent voter no longer counts | If the other survivor is then destroyed, two intact voters stay blocked for ever. It also changes the stored configuration. |
| A clean stop writes a token to disk, and any peer redeems it | Two processes can each redeem it at another peer. A process that recovers normally must void it too. |
| A token in the memory of a bare majority, whose issuer ignores all other voters | Chosen. Ignoring a node is only a partition, so Raft's rules are unchanged. One mechanism serves crashes and clean stops, also with an old disk, and nothing is stored. |

The token's lifetime bounds both how late the crashed node may return, and how long a returning voter is ignored after
the holder's loss. With three nodes, nobody else can arbitrate. I chose 120 s, to outlast a reboot. Larger clusters have [witnesses](recovery-tokens.md).

Two other schedules needed less. A leaseholder has every commit, so its reply makes up for voters that are not intact. My
first version accepted that reply alone, which would have let a process recover without spending its predecessor's token.
It also had no effect at first, because the acknowledgement of a restarted follower ended the lease early. Witnesses are
now in distinct sites. Four of five voters after a power loss still wait, since two of their disks may be old.

The first random mix of partitions and restarts rarely produced the dangerous order, so it now moves a partition among the
peers of one restarting voter. The first mix passes 1,000 seeds, and the second 600.

| Planted bug | Failing seeds of 200, first mix | Of 100, second mix |
|---|---|---|
| The issuer does not ignore other voters | 1 | 8 |
| A token can be used twice | 0 | 7 |
| A holder keeps a revoked token | 0 | 4 |
| A holder keeps an expired token | 2 | 5 |
| Any intact voter counts as a leaseholder | Not run | 0; it rests on a scripted test |
