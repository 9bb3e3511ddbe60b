package dev.muro.txn.api;

/** How one round of a transaction's reads is isolated. Each mode sees the transaction's writes. */
public sealed interface ReadMode {
  ReadMode DEFAULT = new Default();
  ReadMode EXPLICIT = new Explicit();
  ReadMode NO_WAIT = new NoWait();
  ReadMode EXCLUSION = new Exclusion();

  /** Follows the transaction's {@link ReadPolicy}. */
  record Default() implements ReadMode {}

  /**
   * Takes locks that the client relies on. An older transaction waits for them, and they outlast
   * layout changes. If they are lost anyway, {@link KvTransaction#confirmReads} and the commit fail
   * with 40001. With {@link ReadOptions#speculates} they are ordinary locks.
   */
  record Explicit() implements ReadMode {}

  /** Like {@link Explicit}, but fails with 55P03 instead of waiting. */
  record NoWait() implements ReadMode {}

  /**
   * Reads nothing, for {@link KvTransaction#lockSpans}. It waits for the present holders of {@link
   * Explicit} locks there, and blocks nobody.
   */
  record Exclusion() implements ReadMode {}

  /** Reads {@code snapshot}. Nothing is locked, and the commit does not validate the reads. */
  record Unvalidated(KvSnapshot snapshot) implements ReadMode {}
}
