# A forced recovery left a recovery token unspent

**Found by** the second tester of the operator's tools.

**Symptom.** B stopped cleanly and was copied. A, the holder of its token, was cut off, so B was unblocked with `recover --force`, and
committed 100 rows with C. B was then restored from the copy while C was down. It redeemed the token at A, and the two served without those rows.

**Cause.** A token is safe because every recovery probes a holder, which spends it. A forced one does not, and a stop's token never expires.

**Fix.** A holder discards its tokens when it learns of a forced recovery. A stop that all voters answer revokes its token, since there is no outage.
A forced node also stores a new random identifier in its host's state directory, which a restored data directory does not replace. Each token
carries that identifier, and a process redeems only those with its own.

**Cannot be fixed** if the whole machine is restored or replaced, and the holder A has heard from neither B nor C since the forced recovery. Every
bit on A and B then equals that after a clean restart during C's outage, which must serve however long B was stopped. Only C knows the difference.
docs/repair.md says not to restore the forced machine until the others are back.

| Rejected | Why |
|---|---|
| A stop's token expires, and `--force` waits until then | It closes the gap, but a node that was stopped for longer no longer restarts during an outage, as promised. Its operator would force it, with the same loss. |
| Only the same boot redeems a stop's token | The same, for every reboot. |

**Cost.** If a voter is lost while another is stopped for maintenance, the stopped one now always waits for it, or for `--force`. Before, it waited only if the lost voter held
its token. A stop waits for the farthest voter's answer, for at most 1 s.

**Tests.** In `RecoveryTokenTest`: `stopWithoutAnOutageLeavesNoTokenThatAForcedRecoveryBypasses`, `holderDiscardsItsTokenOnceItLearnsOfAForcedRecovery`,
`holderThatMissedAForcedRecoveryPassesNoTokenOn` and, expected to fail, `tokenIsNotRedeemedAfterTheLossOfTheForcedHost`.
