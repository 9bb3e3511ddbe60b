package dev.muro.txn.api;

/** How one round of a transaction's reads is isolated. Each mode sees the transaction's writes. */
public sealed interface ReadMode {
  ReadMode DEFAULT = new Default();
  ReadMode NO_WAIT = new NoWait();

  /** Follows the transaction's {@link ReadPolicy}. */
  record Default() implements ReadMode {}

  /** Locks at the leaders, and fails with 55P03 instead of waiting. */
  record NoWait() implements ReadMode {}

  /** Reads {@code snapshot}. Nothing is locked, and the commit does not validate the reads. */
  record Unvalidated(KvSnapshot snapshot) implements ReadMode {}
}
