# setval applied after a refusal, read stale rows, or missed a node

**Found by** the testers of histories and of the core; the missed node was documented.

**Symptom.** Keys repeated. `setval` took effect after its 57P03; under `muro.max_staleness` it used an old maximum; and a node
that did not answer within 1 s kept issuing its old blocks.

**Cause.** Its 40003 became 57P03, as for a reservation. Any `SELECT` counted as read-only. Blocks were valid for ever.

**Fix.** `setval` keeps 40003. After a stale read it forces a replay on a fresh snapshot. The counter stores an epoch, which
`setval` raises, and the nodes that have reserved blocks. A block is usable for 10 s after a read of its epoch, and `setval` waits
that lease out if one of those nodes does not answer. Failing instead was rejected: one dead node would prevent every `setval`.
Discarding all blocks on request left gaps after a concurrent reservation, as `RandomRoutineTest` showed, so the request names the epoch.

**Cost.** Two stored fields. `setval` takes 11 s while such a node is down. A node reads the counter every 3 s of use, waits for
that read after 10 idle seconds, and issues no value once it has not reached the system group for 10 s.

**Tests.** `SequenceChangeTest`, `ConsistentResultTest.setvalReadsNoStaleRows`.
