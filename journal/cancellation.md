# Cancelling a commit

## Problem

A deferred update takes its lock inside the commit, and the session dropped its timer and its cancellation listener before the commit.
Nothing watched the socket of a busy session. Behind one idle lock holder, 4,032 transfers committed after their client had exited.

## Options

| Option | Result |
|---|---|
| Wait for the locks before the commit | A second round for every transfer. Rejected. |
| Abort a cancelled commit with `Resolve` | Wrong: a commit is decided once all prepares are replicated, and recovery may already have applied it. |
| Only stop sending it again | The leader holds the request for up to 400 ms more, and can still apply it. |
| Also send `Release`, and let the votes decide (chosen) | A waiting part is rejected by its leader, which proves the abort. A part in the log is unaffected. The other row is free within 50 ms (`CommitCancellationTest`). |

The lock timeout is enforced by the leader. The gateway only hears of a wait every 400 ms, and can't tell it from a slow link.

Java has no `POLLRDHUP`, and a driver sends Terminate before it closes, so the session loop reads ahead up to 4 KiB to find the end of the
stream. A batch that waited in the socket would be committed before the next poll, so a writing commit reads once more itself.
