# Gates for new messages and formats

## Problem

c18afc5e asked `isVersionActive(9)` in 47 places, 42 of them with the bare number. Nothing said which feature a gate protected, and each kept a second code path for protocol 8 alive.
Several branches were about to add messages at once.

## Decision

`ClusterFeature` names each new message or format, and the compiler finds its uses when a release drops the previous protocol. The gates for protocol 8 are deleted, with the code and tests that only ran behind them.
The decoders of what protocol 8 stored remain.

I did not reserve tags for future `Command` and `Request` cases. Tags follow declaration order, and only a release pins them, so the order in which branches land settles them. A reserved case would be dead code.

## A cluster that still uses protocol 8

| Option | Why not |
|---|---|
| Refuse to start, and demand an upgrade through 0.6.0 | Released data must open in every later release. |
| Raise the version at a node's start | The member record merges by maximum. One restarted node would make running nodes of 0.6.0 send new messages to those of 0.5.0. |
| Wait in the state `OUTDATED` until `cluster upgrade` has seen all nodes on the new release | Chosen. These are the steps of an upgrade from 0.4.0. A node named with `--absent` learns the version from its peers. |
