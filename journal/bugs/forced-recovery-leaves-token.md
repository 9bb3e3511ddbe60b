# An operator's override left a recovery token unspent

**Symptom.** B stopped cleanly and was copied. A, the holder of its token, was cut off, so B was unblocked with `recover --force`, and
committed 100 rows with C. B was then restored from the copy while C was down. It redeemed the token at A, and the two served without those rows.

**Cause.** A token is safe because every recovery probes a holder, which spends it. A forced one did not, and a stop's token never expired.

**Fix.** The override is now the removal of A. It counts after more than half of the members have not heard from A for 135 s, and A's tokens
expire after 120 s without half of the members. See [recovery tokens](../recovery-tokens.md).

| Tried before | Why it failed |
|---|---|
| A holder discards its tokens when it learns of the override | It may have heard from neither B nor C. |
| The forced host stores an identifier outside its data directory, which tokens must match | An image of the whole machine restores that too. |
| A stop that all voters answer revokes its token | It only narrowed the gap, and made every loss during a maintenance stop block the group. It is undone. |

**Cost.** With one of three sites down, a stop of another for over 2 minutes waits for the first.

**Tests.** In `RecoveryTokenTest`: `tokenOfARemovedHolderIsNotRedeemedAfterTheRestoreOfTheWholeMachine` and
`tokenThatWasRenewedOnTheSideOfARemovedHolderIsNotRedeemed`.
