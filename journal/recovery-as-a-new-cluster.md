# Recovery from lost majorities starts a new cluster

**Problem.** `recover --force` overrode one replica at a time, under the old cluster identifier. Two histories then existed, and the code reconciled them
afterwards: forks in terms, abandoned routes, lost catalogs. Ten bug entries came from it, three of them open. Of 2,000 random losses, 13 left a remaining copy unavailable.

**Decision.** All survivors stop and report, one pure function plans, and the result runs under a new identifier. Absent nodes never connect again, so nothing needs reconciling.
[repair.md](../docs/guide/repair.md#lost-majorities) describes the steps. A restore fits the same plan as one more `RecoveryPlan.Source`.

| Question | Rejected | Chosen |
|---|---|---|
| How far back | All groups to one timestamp. Intact groups keep committing until the operator acts, so that loses far more. | Each key keeps its best copy. Shared commits are reported. |
| The run without the flag | Stop, report and resume. A restart while a voter is missing blocks intact groups, and applying uncommitted entries cannot be undone. | It reads the running stores. Its windows can only be wider. |
| Which entries to apply | Every survivor's whole log. A deposed leader's uncommitted split creates a group that never existed, with a higher generation than the true owner. | Whole logs only in the group's highest surviving term; others up to their commit index. |
| Which copy is newest | The highest generation. A merge continues the target's generation, so a key's generation can fall. | Proved complete first, then the highest closed or commit timestamp, which splits and merges pass on. |
| Intact groups | Leave them untouched. Their logs can hold splits and merges with damaged groups, which would run after the plan. Or make all groups new, which copies all data. | Every group is planned. It keeps its identifier, and its source appends one entry that sets the voters. Followers that are prefixes keep their copies. |
| Voters of a damaged group | The source alone, growing later: commits would be acknowledged with one copy. | All voters at once. The group waits for the copies. |
| The catalog | Repair it after the start, which needs a check in every statement. | The plan writes it to the system group and to every cache. |
| A node in `--lost` that answers | Suspend it too. One mistyped site would end a healthy cluster. | Refuse. |
| Concurrent commands | A lock, which needs a majority. | The cluster identifier derives from the nodes' random suspension identifiers, so both compute the same plan. |

**What failed on the way.**
- A follower that kept its copy waited for a lost learner of its old configuration: 2 of the first 500 seeds. Such a copy is now replaced.
- The test's counters first took their last applied timestamp as closed. A deposed leader's tail made that wrong in 5 of 500 seeds. The real closed timestamp is
  computed from applied state under the lease, so it holds even in an uncommitted entry; the test now does the same.

**Results.** Both recovery scenarios of `RandomOutageTest` pass the seeds 1 to 2,000. On local processes with four clients per site, one run each:

| Loss | Window starts before the kill | Acknowledged commits | Lost |
|---|---|---|---|
| Two of three sites, which return later | 0.44 s | 5,121 | 0 |
| Two of three disks | 0.44 s | 1,334 | 0 |
| Three of five sites; the command was killed twice | 0.59 s | 2,188 | 0 |

With all three copies of a table lost, the command reported that, and 616 rows of an intact table that referenced it.

**Limits.**
- A rolled-back disk is invisible if its group recovers by itself before the operator acts.
- Outcome records name no participants, so the plan lists the tables that shared commits, and counts only the undecided ones.
- A rewrite in a transaction is recorded with a timestamp 10 s after it began to commit. A copy from that interval marks the table as lost needlessly; `muro.accept_table_loss` ends that.
- The command, not the nodes, raises the sequences. A client that connects before that can draw a used value.
