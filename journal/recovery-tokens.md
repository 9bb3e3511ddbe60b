# Witnesses and removals for recovery tokens

## Problem

A [recovery token](raft-recovery.md#restarts-during-an-outage) lets B restart beside A while C is down. It blocked running majorities in three ways:
[an early restart](bugs/restart-soon-after-outage.md), [a returning voter](bugs/returned-voter-is-ignored.md) and [a clock step](bugs/clock-step-expires-token.md).
An operator's override could [leave one unspent](bugs/forced-recovery-leaves-token.md), which lost updates. Each had an argument that no fix exists,
but those assumed a cluster of three nodes, or that an overridden node may return.

## The witness

| Option | Verdict |
|---|---|
| A majority of all nodes records revocations | Each redemption would need that majority too. |
| One node X in a third site holds a registration. Redemption needs A and X, revocation A or X. | Chosen. It fails only with faults in three sites. |
| X holds the whole token | A split replaces the token, and a crash between its arrivals at A and X would block the group. X keeps one identifier for all replacements instead. |
| The token expires only once it has expired at A and at X | Unsafe with removals: B keeps renewing at X while A is suspended and removed. X gets the time that remains at the holders instead. |

A stopped issuer revokes nothing, so its token needs X only as a second clock.

## Removal

A removed node counts as a voter that has answered with a lost disk. Recovery then no longer probes it, so its tokens must be gone: they expire
after 120 s without half of the members, and a removal takes 135 s. Four simpler versions were wrong:

| Version | Counterexample |
|---|---|
| Only a stop's token expires that way | A and B are cut off together, and B renews until just before A's removal counts. Its token then lives for another 120 s. |
| A token is valid whenever its holder reaches half of the members | The restored B has forgotten the removal, and A and B are two of three. The expiry must be final. |
| The transport's reachability counts as contact | It is outdated for 2 s after a pause or a start. A contact counts only after that time. |
| A step of the wall clock discards the tokens | That reopens the clock step's bug. The holder's receipt says how long no removal can count, and the other two clocks measure that. |

## Evidence

2,000 new seeds of `RaftSimulationTest` pass, 400 of them with the removal of a running holder. An earlier run had five groups without a leader in 811 seeds.
In the three that I read, the test had promoted an absent learner beside the removed voter, which the replica layer refuses. All five pass with that rule.

| Planted bug | Failing cases of `RecoveryTokenTest` | Failing seeds of 10 |
|---|---|---|
| Tokens outlast their holder's isolation | 8 | 6 |
| A later contact revives them | 0, then 4 | Not run |
| The receipt ignores the isolation | 2 | 1 |
| Redemption does not need the witness | 4 | 1 |

The second survived at first, because the restored node probed the holder before that had counted it as reached. The test now delays the probe.

## A witness with only three sites

With C down, no third site runs. A token from the first second lets B restart, but binds it for 135 s if A is then lost as C returns. The threshold of 20 s had both waits, one on each side.
No rule on disks and clocks avoids both: after a restart, B can't tell "I crashed at once" from "I worked with C, and was rolled back".

| Option, compared by reasoning | Verdict |
|---|---|
| A lifetime of 15 s | A partition that moves stalls the group for 17 s instead of 1 s, and no reboot is that fast. |
| A witness in B's own site | Sites can have one node. |
| B's machine, in tmpfs | Chosen. Revocation is local, and a disk image can't restore the registration. |

That covers a killed process but no reboot, so the token without a witness still follows, now after 60 s. **The price:** a reboot 20 to 60 s into the outage now waits for C.
In exchange, a crash of the process waits at no time after the detection, and neither does the loss of A in the first 60 s.
