# A follower that was short of memory halted while it applied an array

- **Found by:** the tester of memory limits.
- **Symptom:** Two followers that refused statements with 53200 halted when they applied an update with an array of 600
  elements.
- **Cause:** Decoding an array asks the heap guard, whose refusal is fatal on the node loop. So does decoding a `jsonb`
  key.
- **Fix:** The thread of the node loop is exempt from the guard, which neither refuses nor blocks it. Moving the check
  out of the decoders would have left queries unguarded, and the next call site could repeat the mistake.
- **Test:** `LoopHeapGuardTest`.
