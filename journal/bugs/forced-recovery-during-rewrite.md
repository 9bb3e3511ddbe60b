# Suspected: a forced recovery during a rewrite loses rows

- **Found by:** reading.
- **State:** Not reproduced. In the simulator, one voter stopped at eight points of a change of the clustering path. The other two were
  wiped 0.3 or 15 s later, and all groups were forced. Each run kept all 30 rows. No client wrote meanwhile.
- **Since then:** [a recovery starts a new cluster](../recovery-as-a-new-cluster.md), and cancels the rewrites that have not switched.
