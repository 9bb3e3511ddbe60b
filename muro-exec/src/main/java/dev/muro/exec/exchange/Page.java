package dev.muro.exec.exchange;

import dev.muro.common.Bytes;

/** Encoded rows: the unit in which they are sent, queued and passed to another task. */
public record Page(int rowCount, Bytes data) {
  /**
   * The size at which a page is sent. A page crosses a link as one burst, and this many bytes delay
   * other traffic by 1 ms at 100 Mbit/s.
   */
  public static final int TARGET_BYTES = 12 * 1024;

  /** Counts the fixed part too, so that flow control also bounds the number of empty pages. */
  private static final int HEADER_BYTES = 32;

  /** Returns the size that flow control and the byte counters use. */
  public int getSizeBytes() {
    return HEADER_BYTES + data.length();
  }
}
