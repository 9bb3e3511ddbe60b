# Jobs and scrubbing

Rewrites had their own ownership, checkpoints and resumption, which backups, batches and scrubbing would each have repeated.
The options below were compared by counting round trips and failure cases; none was timed.

| Decision | Rejected | Chosen |
|---|---|---|
| Liveness | A renewed lease: periodic writes, and a clock in the safety argument. | The system group's leader probes owners. A wrong suspicion costs only the work since a checkpoint. |
| Fencing | Reading the record in each phase's transaction: one more round trip per phase of every small DDL statement. | A key per epoch, which `requirePresent` checks in the commit. |
| Identifiers | A counter for all jobs: one more round trip per rewrite. | A rewrite uses its catalog version. Its record is written by its first and last catalog commits. |
| A rewrite's phase | In the job record. | In the catalog, since statements are planned by it. |
| Scrub reads | Iterators over replicas: they use the page cache, and report damage at once. | `SstFileReader` with direct I/O, which reports to the job first. |
| Repair | At once, or one node at a time. With two of three copies damaged, the first rebuild can read the second's damage, which quarantines it too. | Only beside a majority that the same job has verified. Otherwise the job fails and changes nothing. |

`registerPass` first took classes. `FormatTest` finds message types by the class literals in `Codec.of`, so it takes codecs.
