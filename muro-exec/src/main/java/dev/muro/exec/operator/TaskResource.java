package dev.muro.exec.operator;

/** Something that an operator holds open. Its {@link MemoryAccount} closes it at the latest. */
interface TaskResource extends AutoCloseable {
  /** Idempotent. */
  @Override
  void close();
}
