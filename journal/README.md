# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. [bugs/](bugs) has the bugs.

## Testing and measurement

- [Payday on `small` against earlier releases](release-comparisons.md)
- [The bank on 250 machines](250-machines.md)
- [The bank on 500 machines](500-machines.md)
- [A site's real share of the bank](a-sites-real-share.md)
- [The benchmark's own tools at 82 nodes](benchmark-at-scale.md)
- [Checking every answer of the benchmark](benchmark-checks.md)
- [Separating the benchmark's delays from the database's](benchmark-instrument.md)
- [Emulated links between sites of many hosts](emulator-per-site.md)
- [The first payday on the `small` profile](first-payday.md)
- [A machine, an emulator and a generator per site](generator-per-site.md)
- [Independent check of the new read and commit paths](independent-check.md)
- [The link emulator](link-emulator.md)
- [Running a cluster from a checkout](local-cluster.md)
- [Payday on 41 sites](payday-on-41-sites.md)
- [The full bank on 41 sites](full-bank-on-41-sites.md)
- [Where the time goes with 2 billion postings](two-billion-postings.md)
- [The second run with 2 billion postings](second-run-with-2-billion-postings.md)
- [Clients' records during the redesign of reads, writes and slices](records-before-0.7.0.md)
- [Clients' records with logical replication](records-with-replication.md)
- [Measurements before 0.6.0](measurements-before-0.6.0.md)
- [TPC-C on one node](tpcc.md)
- [Leads that nobody has run](untested-leads.md)
- [What the fixes after 0c2ac4b6 cost payday](cost-of-fixes.md)
- [Where the time goes in payday](where-the-time-goes.md)
- [Payday with the real history](deep-payday.md)
- [The hot site's CPU time and tail, with slices](teller-cpu-and-tail.md)
- [Planted protocol bugs](planted-bugs.md)
- [Power losses with column segments](power-loss-with-segments.md)
- [Checking the promises against real processes](promise-check.md)
- [Simulating blocking SQL code, and what the seeds found](schema-simulation.md)
- [Does the bank simulation find bugs?](transaction-simulation.md)
- [v0.1.0](v0.1.0.md)
- [Fixes by release](fixes-by-release.md)
- [Weakened and contradictory promises](weakened-promises.md)
- [Hunting two reported wrong answers](wrong-answer-hunt.md)

## Placement and layouts

- [The first allocator](allocator.md)
- [Clustering paths through foreign keys, and regions of many groups](clustering-through-foreign-keys.md)
- [The cost model: what was taken from whom](cost-model.md)
- [Merging groups](group-merges.md)
- [Clustering without foreign keys](inferred-references.md)
- [Joint planning and statistics](joint-planning.md)
- [One search over rows, columns, copies and plans](joint-search.md)
- [Spreading a site's load over its nodes](node-balancing.md)
- [Column groups, slices and one online rewrite](online-rewrite.md)
- [Slices as whole partitions](whole-slices.md)
- [Placing rows while they are loaded](placement-during-loads.md)
- [Rows that several sites use: leases by key, and spikes by price](shared-rows.md)
- [Predicting a site's capacity, and measuring each move](capacity-planning.md)
- [Ending the migration storm, and pricing the size of a group](disk-balancing.md)
- [Keeping the allocator and the audits away from a peak](quiet-peak.md)
- [Audits and schema changes that took over 20 s](slow-audits-and-rewrites.md)
- [Keeping a settled layout still](steady-layouts.md)
- [Spreading the followers](follower-sites.md)

## Replication, membership and faults

- [Wrong wall clocks and suspended machines](clock-faults.md)
- [Costs that grow with the cluster](cluster-size.md)
- [Storms and idle costs at 1,000 nodes](thousand-nodes.md)
- [Corrupt, full and hung disks](disk-faults.md)
- [Failover time, and one deadline per statement](failover-and-deadlines.md)
- [Losing the hot site at the peak](failover-at-the-peak.md)
- [Leaders that are slow but run](gray-failures.md)
- [One replicated member record](member-record.md)
- [Gates for new messages and formats](protocol-gates.md)
- [Peer transport](peer-transport.md)
- [Raft's log, flow control and election timing](raft-log-and-elections.md)
- [Recovering from an old or empty disk](raft-recovery.md)
- [Recovery from lost majorities starts a new cluster](recovery-as-a-new-cluster.md)
- [Witnesses and removals for recovery tokens](recovery-tokens.md)
- [Splits, snapshots and removals on a store without a log](replica-crash-safety.md)
- [Following the clients through a site outage](site-outage.md)
- [Scale-out of a site](site-scale-out.md)
- [Pacing snapshots](snapshot-pacing.md)
- [Resuming a snapshot](snapshot-resumption.md)

## Transactions

- [Validating scans by their filters](filtered-validation.md)
- [Keeping audits on cached column blocks](audits-on-cached-blocks.md)
- [Exact values of a hot row](chained-prepares.md)
- [Changes for consumers: a stream of keys, and rounds of timestamps](change-stream.md)
- [Runs of the allocator and power losses on earlier builds](measurements-of-earlier-builds.md)
- [Following PostgreSQL](subscriptions.md)
- [Column blocks and vectorized operators](column-blocks.md)
- [Commit protocol: validated locks, attempts that are never resent](commit-protocol.md)
- [Deltas and escrow](deltas-and-escrow.md)
- [Explicit locks](explicit-locks.md)
- [Snapshots across schema changes](fences-and-snapshots.md)
- [Home reads in a block, under guards](guarded-blocks.md)
- [Hot rows in other forms](hot-rows.md)
- [Large transactions](large-transactions.md)
- [Reference rows in transactions that write](leased-reads-in-writers.md)
- [Ordered sequences](ordered-sequences.md)
- [Ending a multi-group commit](outcome-expiry.md)
- [Reads in a plain BEGIN](plain-begin.md)
- [Protocol review: direct reads, deltas and recovery tokens](protocol-review-deltas.md)
- [Snapshot timestamps without trusting wall clocks](snapshot-timestamps.md)
- [One owner of a transaction's catalog](transaction-catalog.md)
- [Replaying transactions in the session](transaction-replay.md)
- [What a review of the transaction protocol found](transaction-review.md)
- [Schema changes inside transactions](transactional-schema-changes.md)

## Storage and operations

- [Backups read versions at followers, and add nothing to the log](backup.md)
- [Batches store their chunks, and each chunk's transaction deletes it](batches.md)
- [Loading with COPY](bulk-loading.md)
- [Client TLS, and exceptions in futures](client-tls-and-futures.md)
- [The console and the lock views](console.md)
- [Jobs and scrubbing](jobs-and-scrubbing.md)
- [The cost of a narrow load](load-cost.md)
- [Loads on many small machines](loads-on-small-machines.md)
- [Column segments](column-segments.md)
- [Inline segments](inline-segments.md)
- [Loads as sorted files](loading-sorted-files.md)
- [Removing deleted data from the store](removing-deleted-data.md)
- [Privileges are collected by the binder, and checked against the leased catalog](roles.md)
- [Adding fields to stored records](stored-formats.md)
- [How versions are laid out in RocksDB](version-layout.md)

## Latency and resources

- [Real-time priority for the loops](real-time-loops.md)
- [Collections and cache loads at the peak](collection-frequency.md)
- [Admission control](admission-control.md)
- [Overload at the session loop](session-overload.md)
- [Admission intervals](admission-intervals.md)
- [Audits beside the tellers](audits-beside-tellers.md)
- [Background work beside the tellers](background-budget.md)
- [Warming up a node's code](code-warm-up.md)
- [Warm nodes: failover, return and restarts at the peak](warm-nodes.md)
- [Reads on the session's thread](direct-reads.md)
- [Halted cores and the tail](idle-polling.md)
- [Key layout, hints and schema fences](key-layout-and-hints.md)
- [10,000 connections for 30 minutes](many-connections.md)
- [The memory ledger](memory-ledger.md)
- [Mirrors and cache loads](mirrors.md)
- [Read programs](read-programs.md)
- [One wide-area trip for a read of several rounds](read-shipping.md)
- [Resident spans](resident-spans.md)
- [Resident tails](resident-tails.md)
- [The session thread, the scheduler and the collector at the peak](session-thread-cost.md)
- [I/O model of the SQL port](sql-port-io.md)
- [Hints that follow the rows](stored-hints.md)
- [Packed hints](packed-hints.md)
- [Memory under a backlog](memory-under-a-backlog.md)
- [The tail of home reads](tail-latency.md)
- [The teller path](teller-path.md)
- [The CPU time of a transfer](transfer-cost.md)
- [One statement or one function call as a transfer](transfer-forms.md)
- [The write path](write-path.md)
- [Batched commits, evaluated once](batched-commits.md)
- [The write pipeline and write programs](write-programs.md)

## SQL and queries

- [Triggers, referential actions and migrations](triggers-and-migrations.md)
- [Domains and MERGE](domains-and-merge.md)
- [Schemas and temporary tables](schemas.md)
- [Restoring many small tables](restore-speed.md)
- [Windows, correlated subqueries and new types](analytic-sql.md)
- [Audits of 20 million rows, slow nodes and the interest run](audit-speed.md)
- [The first query of a block, when a group is slow](block-snapshots.md)
- [Binding `RETURN` bodies once](bound-return-bodies.md)
- [Cancelling a commit](cancellation.md)
- [Chunks, skew splitting and exchanges](distributed-execution.md)
- [Infinite dates and timestamps](infinite-dates.md)
- [Float functions that agree on all machines](portable-float-functions.md)
- [Planning and running queries](query-execution.md)
- [Reading only the needed rows](reading-only-needed-rows.md)
- [Evaluating a subplan once](single-evaluation.md)
- [Making skew splitting pay](skew-splitting.md)
- [The SQL front end](sql-front-end.md)
- [Time literals in stored definitions](stored-time-literals.md)
- [The system catalog, enums and computed indexes](system-catalog.md)
