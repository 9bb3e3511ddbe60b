# Ending a multi-group commit

## Problem

A participant must keep a commit's outcome until all others have resolved it. So each resolution was a call with an answer,
each copy stored a second record, and the gateway later named the commit in a message whose log entry deleted that record.

## Options

| Option | Assessment |
|---|---|
| Keep the second record in memory, and rebuild it from a watermark | Copies would differ after a restart. Not built. |
| Batch resolutions | They delay the reads of their keys. Not built. |
| Ask the other participants for their oldest prepare, every 30 s | Chosen. Nothing is left to do per commit. |

`OutcomeExpiry` has the argument. Refusing old commits and deleting their outcomes now need two horizons, because a group
must know that no older commit can follow before it asks. A merge during a round brings partners that were not asked, so it
raises their bounds above anything that the round can delete.

A resolution now needs no answer. A node that no longer leads passes it on. If it is lost, the participant probes the gateway
after 0.45 to 0.75 s and recovers the commit, which needs the other participants; the gateway used to repeat it after 1 s.
An unavailable partner keeps all of a group's outcomes on disk, where it used to keep only its own.

## Gain

Split transfers at 2,000/s on a virtual machine, one run of 20 s each, in µs per transfer:

| | Before | After |
|---|---|---|
| A follower's store writer | 30–31 | 24–25 |
| The gateway's loop | 258 | 233 |
| The other leader's loop | 225 | 217 |

The unchanged session thread also fell from 128 to 112 between these runs, so only the first row is a proven gain: later runs
repeated it.
