# An enum refused its 31st label in one gap

- **Found by:** a review of the bug reports of other databases.
- **Symptom:** The 31st label that was added directly after the same label got 54000, although an enum may have 1,000.
- **Cause:** Rows and indexes store the 64-bit sort key of a label, and each new label halved a gap of 2^30.
- **Fix:** New gaps are 2^50, and a run of labels that each adjoin the previous one takes only a 1,024th of its gap per
  label, also in stored types. About 50 labels that are each added between the last two still exhaust a gap, so its
  last key gets a binary fraction of any length. A gap that 0.3.0 has closed stays closed: no bytes lie between its stored keys.
- **Test:** `EnumTypeTest`.
- **Cost:** A value of a new enum takes up to three more bytes.
