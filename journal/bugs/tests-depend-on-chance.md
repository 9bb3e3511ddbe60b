# Tests that depended on chance

- **Found by:** the audit of the project's history, and by repeating the tests.

| Test | Cause | Fix |
|---|---|---|
| `TellerRoundTripTest` | Gateways, disk times and jitter came from the simulation's generator, which every change of a message shifts. Two of its cases failed 2 of 25 seeds each. | Fixed disk times, no jitter, the test's own choice of gateways, and a warm-up at each. All cases pass 40 seeds, and the salaries have their first limit of 6 ms again. |
| Tests of clusters | Ports were probed, released and bound later, in ranges by process id. Two processes, or a second cluster beside a stopped node, could get the same ones. | `TestPorts`: a process owns a range while it listens on its first port, and rotates through it. |
| `SchemaChangeOutcomeTest` | It slept for a cancellation to arrive, so under load it could pass without one. | It also cancels the job, and requires the refusal. |
| `CancelledMoveTest` | One 40003 skipped it. | That fails it. |
