# Snapshots across schema changes

## A wrong answer under lagging clocks

A rewrite's fence spares the old catalog's snapshots below a bound, which was the leader's clock. Two phases later, writers no
longer maintain the old form. So no timestamp below the bound may count as fresh, and no such writer may commit below it. Both
held only because real time had passed. The simulator showed both failures once the other nodes' wall clocks jumped by an hour
while one node got no transaction messages.

| Path | Result before | Fix | Test |
|---|---|---|---|
| The lagging node becomes the fenced group's leader | A new snapshot of the old catalog was served | Applying a fence raises the group's last commit timestamp to its bound. Every proof of freshness starts from that. | `ClockFaultTest` |
| It learns the catalog from an announcement, or from its disk, neither of which carried a clock | It committed an hour below the catalog; after a restart at timestamp 3 | A node observes a catalog's commit timestamp before it uses that catalog. | `OutdatedCatalogTest` |

The tests show the two broken orderings, not a missing row at an SQL client. One bound for all groups, chosen by the driver, would
also have fixed the second path, but only for writers that touch a fenced group. That excludes those of a truncated table.

## Readers got 40001 after `TRUNCATE`, `DROP` and `ALTER`

With those fixes, the fence of a transactional change can spare snapshots too: the change commits above every bound. But it fences
before it commits, so a snapshot that begins in between has the old catalog and a timestamp above the bound. It may reach the table
only in a later statement, which can't be replayed. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| A second round to all leaders, after the timestamp is chosen | Doubles the start of every reader for a rare event. |
| Bounds in the future | The change must wait them out with its table fenced, and a slow round still misses them. |
| On a rejection, switch to the catalog at the timestamp | Rows may have been sent, and that catalog may be the rejected one. |
| The change first tells all nodes | Chosen. Each answers with its highest snapshot, which the bounds then exceed, and restarts later ones before their first read. It costs the change one round, and readers nothing otherwise. |

Dropped data must outlive the readers. `clearing` used to wait for them for 10 minutes, so an idle auditor held up `DROP INDEX`. The
spans are now a record in the system group, written with the change, and its leader clears them later. That also ends the leak
after a crash between a `DROP` and its clearing.

On three sites with wide-area delays, 30 pgbench clients ran two queries 300 ms apart during 15 truncations and six index changes.
All 1,567 transactions succeeded with the right total.
