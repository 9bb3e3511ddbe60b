package dev.muro.exec.operator.memory;

/** Something that an operator holds open. Its {@link MemoryAccount} closes it at the latest. */
public interface TaskResource extends AutoCloseable {
  /** Idempotent. */
  @Override
  void close();
}
