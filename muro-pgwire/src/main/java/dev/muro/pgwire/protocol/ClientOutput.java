package dev.muro.pgwire.protocol;

/** The sending half of a client's connection. */
@FunctionalInterface
public interface ClientOutput {
  /**
   * Sends the first {@code length} bytes of {@code source}, and blocks while the socket is full.
   *
   * @throws ConnectionClosedException if the connection is closed
   */
  void write(byte[] source, int length);
}
