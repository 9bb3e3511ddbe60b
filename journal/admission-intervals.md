# Admission intervals

**Problem.** After an interactive transfer's second update, the gateway checked the first reservation again, so that both row counts come from one state
([why](bugs/deltas-contradict-reads.md)). If the first account is remote, that is a wide-area trip above the baseline.

| Option | Result |
|---|---|
| The leader promises a reservation for 200 ms | Not built. It delays wounds, and a new leader would have to wait for the promises. |
| The leader returns the timestamps between which the admitted version is current | Chosen. It restricts nothing, and locked reads already use the same bounds. |

If all intervals of a transaction intersect, its admissions hold together at one timestamp, even if a reservation was lost since. The commit asks for admission again as before.
A row with an unreplicated write or a queued delta gets no interval, since no stored version has its value. Such a row, a second row that was written after the
first admission, a decline and any read still cost the round. So transfers that touch a very hot account keep the trip.

**Result.** In the simulator, with 60 ms to the other region and 20 ms to the nearest copy, such a transfer takes its baseline of 200 ms, within 6 ms
(`TellerRoundTripTest`). `AdmissionIntervalTest` checks that admissions from two states are still refused, and that no commit keeps the row count of a lost reservation that no longer fits.

## Hot rows

On `region`, over 1% of interactive cross-region transfers and salaries still took the trip: their p99 was 48 and 82 ms above the baseline at a calm peak. A tenth of transfers pay a merchant, whose row nearly always has an unreplicated delta.

At any timestamp from its stored version to the leader's clock, such a row is that version plus some subset of its unapplied, queued and pending deltas. The escrow already tests a delta against every subset of
the pending ones, so it now gets the others too, up to 256. Waiting for them to be applied would have cost as much as the trip.

The next run's p99s were 11 ms for both, against 58 ms for transfers before. [Real-time priority](real-time-loops.md) came in between and explains part of that.

The trip remains if the second row's stored version is newer than the first admission, which needs a remote leader more than twice as far as the nearest copy.
