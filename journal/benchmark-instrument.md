# Separating the benchmark's delays from the database's

| Problem | Evidence | Change |
|---|---|---|
| The generator cannot verify 1 ms. | Its home read p50 and p99 were 0.5 and 1.4 ms where a polling client saw 0.13 and 0.6 ms. | A polling probe beside it. |
| The start of the measurement disturbed it. | At a constant 3,000/s, read p99 was 1.4, 49 and 1.4 ms in the windows around the start. | Collectors and monitors run during the warm-up. The gain has not been measured on a quiet machine. |
| A starved audit looked served. | One that never had its turn was not listed, and one that ended after the tellers counted as answered. | All are listed, with their idle times. |
| A repeated run repeated its keys. | The arrivals depended on the data's seed alone, so the rows were cached. | They also depend on the highest stored update identifier. |
| Steal decides most tails. | It took 11% of the hot machine in one run of 41 sites. | It is reported for the cores of the hot site's nodes. |

The probe is pgjdbc on a loop that never sleeps. A client with its own protocol code would save the driver's time, but would need a second copy of
the statements and their checks. It is open-loop, because a closed loop takes one sample of a stall.

Idle times are taken after the traffic. Before it, code and caches are cold and the layout has not converged, which would lower every ratio. For the same
reason the fastest execution counts, not the median: compactions may still be running.
