# Wrong wall clocks and suspended machines

## Wall clocks

Physical time was the median of up to seven sampled clocks, from two samples on. In the simulator, a restarted node that
first reached its equally wrong neighbor moved all timestamps a year ahead for good. Four of seven samples would fix that
schedule, but four wrong clocks of ten can be four of one node's seven. So a node samples all nodes, twelve per round,
and takes the highest offset that a majority of them reaches. A site that restarts while it is cut off has no physical
time; its stale reads take their timestamps from the log.

## Suspension

`System.nanoTime` stops during a suspension, so a resumed leader kept its lease and returned an old value.

| Clock read | ns, best of four runs on a loaded machine | Allocation |
|---|---|---|
| `System.nanoTime` | 30 | |
| `CLOCK_BOOTTIME` by a critical downcall, new array | 52 | 48 bytes |
| The same with a thread-local buffer (chosen) | 35 | |
| A lease check, which also reads the wall clock | 67 | |

`CLOCK_BOOTTIME` misses a hypervisor that corrects only the wall clock. My first idea was to add forward jumps of the wall
clock to the monotonic clock. That is unsafe: a follower's promise not to vote would end early. Only the holder of a
lease may overestimate time, so that bound is a separate method.
