package dev.muro.txn.api;

/** Reads as its transaction does, but hides the writes that followed its opening. */
public interface StatementSnapshot extends LockingReader, AutoCloseable {
  /** Idempotent. */
  @Override
  void close();
}
