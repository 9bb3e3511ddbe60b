package dev.muro.types;

/** Receives rows value by value. */
public interface RowSink extends ValueSink {
  void beginRow();

  /** Returns false if the sink has no room, so that all its rows must be discarded. */
  boolean endRow();

  /** Returns the number of completed rows. */
  int getRowCount();
}
