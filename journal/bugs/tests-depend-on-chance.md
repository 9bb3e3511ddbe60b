# Tests that depended on chance

- **Found by:** the audit of the project's history, and by repeating the tests.

| Test | Cause | Fix |
|---|---|---|
| `TellerRoundTripTest` | Gateways, disk times and jitter came from the simulation's generator, which every change of a message shifts. Two of its cases failed 2 of 25 seeds each. | The test chooses its gateways itself, and warms each up. The case with a limit of 3 ms has fixed disk times and no jitter, and passes 40 seeds; it failed 6 of 25 otherwise. A new case has the salaries' first limit of 6 ms. |
| Tests of clusters | Ports were probed, released and bound later, in ranges by process id. Two processes could get the same ones. | `TestPorts`: a process owns a range while it listens on its first port. Rotating through the range broke the tests that reopen a directory at its addresses. |
| `SchemaChangeOutcomeTest` | It slept for a cancellation to arrive, so under load it could pass without one. | It also cancels the job, and requires the refusal. |
| `CancelledMoveTest` | One 40003 skipped it. | That fails it. |
