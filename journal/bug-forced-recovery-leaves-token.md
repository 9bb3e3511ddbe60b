# A forced recovery left a recovery token unspent

**Found by** the second tester of the operator's tools.

**Symptom.** B stopped cleanly and was copied. A, the holder of its token, was cut off, so B was unblocked with `recover --force`, and
committed 100 rows with C. B was then restored from the copy while C was down. It redeemed the token at A, and the two served without those rows.

**Cause.** A token is safe because every recovery probes a holder, which spends it. A forced one does not, and a stop's token never expires.

**Fix.** A holder discards its tokens when it learns of a forced recovery. A stop that all voters answer revokes its token, since there is no outage.

**Still open.** B stops while C is unreachable, then C returns and A is cut off, B is forced, and B is rolled back before A has heard from either.
A and B then see exactly what they see after a clean restart during C's outage, which must serve. A lifetime for the token would break that
promise, and every forced recovery would have to wait it out. docs/repair.md says not to restore the forced node until the others are back.

**Cost.** If a voter is lost while another is stopped for maintenance, the stopped one now always waits for it, or for `--force`. Before, it waited only if the lost voter held
its token. A stop waits for the farthest voter's answer, for at most 1 s.

**Tests.** In `RecoveryTokenTest`: `stopWithoutAnOutageLeavesNoTokenThatAForcedRecoveryBypasses`, `holderDiscardsItsTokenOnceItLearnsOfAForcedRecovery`,
and, expected to fail, `holderThatMissedAForcedRecoveryPassesNoTokenOn`.
