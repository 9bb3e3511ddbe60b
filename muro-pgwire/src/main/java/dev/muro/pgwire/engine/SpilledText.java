package dev.muro.pgwire.engine;

/** A text that is stored outside the heap until {@link #close}. */
public interface SpilledText extends AutoCloseable {
  String readText();

  @Override
  void close();
}
