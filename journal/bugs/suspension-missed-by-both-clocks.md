# A leader whose clocks both missed a suspension serves an outdated read

**Symptom.** A hypervisor resumes the leader with both clocks where they stopped. For the rest of its lease, it serves values that a new leader has replaced.

**It is an assumption, not a bug.** A read under a lease is decided by the machine's memory, disk and clocks. After such a suspension
these equal those of a run without it, in which the read must be served. No clock shows a gap in the heartbeats, and one hypervisor can suspend a neighbor too.

**Remedy.** `muro.confirm_reads` makes a leader wait for a majority before it answers.

| Option | Verdict |
|---|---|
| Confirm in each read path | Mirrors and read leases would have to ask the leader, so they gain nothing. |
| One barrier per statement, to all its groups | A statement's groups are not known in advance, and a leaseholder could still answer afterwards. |
| The gateway wraps each request that relies on a lease, and the leader confirms after it has read | Chosen. One point on each side covers locked reads, validations and failed conditions too. A successful commit needs no further round. |

A read at a fixed timestamp needs no confirmation: no leader serves above its replicated ceiling, and no later one writes below it. So distributed
queries keep their nearest copies.

One path relied on the clock without a lease. A read ignores a prepare that, by the leader's clock, was decided after the read arrived. A suspension of
350 ms, in which the leader keeps its term, makes that wrong. A confirmed read never ignores one.

In the simulator, a confirmed read at the leader takes 20 ms at a round trip of 20 ms. Over SQL, the catalog's version adds one confirmed read per batch:
on four emulated sites, a read by key took 72 to 77 ms instead of 1.5 ms.

**Tests.** `ConfirmedReadTest` and `ConfirmedQueryTest`.
