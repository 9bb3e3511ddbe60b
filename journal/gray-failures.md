# Leaders that are slow but run

**Problem.** A leader whose syncs took 600 ms kept its groups for good, so an update took 1.1 s instead of 60 ms. So did one whose process ran for 50 of every 500 ms.
Each symptom stays below the timeouts for a hung disk (1 s) and for an election (910 ms).

These options were compared by reasoning.

| Option | Verdict |
|---|---|
| The leader applies entries that only its followers have synced | Hides a slow disk, but not a starved process. The store could run ahead of the log, which a restart treats as corruption. |
| Each group compares its own sync with its quorum's latency | Idle groups have few samples, and groups of one node disagree. |
| The allocator moves the leaders | It needs the system group, whose leader may be the slow node. |
| Followers depose a slow leader | An unplanned election waits out the lease, and a follower can't tell a slow leader from a slow link. |
| Each node judges itself, and reports that in its acknowledgements | Chosen: one byte per message, and a planned transfer. |

| Risk | Rule |
|---|---|
| A busy leader's ticks are late too | The loop's CPU time is subtracted from a tick's lateness. A sync is timed on its own thread. |
| All disks are slow, and the leader notices first | A follower is `SUSPECT` from its first slow write, and only `HEALTHY` ones form the quorum that justifies a transfer. |
| The allocator or the successor rule moves the leader back | A transfer to a degraded node is refused. |
| A node is slow only while it leads | The time for which it stays degraded doubles with each relapse. |
| The transfer waits for the slow disk, and times out | A degraded leader does not wait to apply its last entries. Their gateways ask the successor for the outcome. |

A clean stop uses the same transfer. It had left its groups to the election timeout, so each step of a rolling upgrade stalled them for 1.5 s.

Intermittent slowness [was added later](bugs/slow-leader-is-not-detected.md). **Not detected:** a process that is slowed evenly, without stalls of 60 ms.
