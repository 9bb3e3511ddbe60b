# Readers lost their snapshots when another site returned

- **Found by:** the tester who checked recorded histories.
- **Symptom:** A site was cut off for 70 s, and then led a group. Readers at the other sites got "snapshot too old".
- **Cause:** The returned node had let their pins expire, and raised the collection threshold before the next ones came. A paused
  node did the same.
- **Fix:** A node raises no threshold while most voters are unreachable, and for 20 s after that or after a pause.
- **Cost:** Old versions stay for that long.
- **Test:** `OpenSnapshotTest.snapshotOutlastsTheReturnOfANodeThatMissedItsPins`.
