# An enum refused its 31st label in one gap

- **Found by:** a review of the bug reports of other databases.
- **Symptom:** The 31st label that was added directly after the same label got 54000, although an enum may have 1,000.
- **Cause:** Rows and indexes store the 64-bit sort key of a label, and each new label halved a gap of 2^30.
- **Fix:** New gaps are 2^50, and a run of labels that each adjoin the previous one takes only a 1,024th of its gap per
  label, also in stored types. **Still open:** about 50 labels that are each added between the last two exhaust a gap,
  as they would any key of fixed width. That needs keys of any length, or a rewrite of all tables of the type.
- **Test:** `EnumTypeTest`; its second test is an expected failure.
- **Cost:** A value of a new enum takes up to three more bytes.
