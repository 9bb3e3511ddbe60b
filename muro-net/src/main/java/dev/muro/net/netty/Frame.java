package dev.muro.net.netty;

import dev.muro.common.Bytes;

/**
 * The unit on a connection: a 4-byte payload length, a type byte and the payload. A type that is
 * not negative is the position of a {@code Service}.
 */
record Frame(byte type, Bytes payload) {
  static final int HEADER_BYTES = 5;

  /** The first frame in each direction: a {@link PeerConnection.Hello}. */
  static final byte HELLO = -1;

  /** A {@link PeerConnection.Ping}. */
  static final byte PING = -2;

  /** A {@link PeerConnection.Pong}. */
  static final byte PONG = -3;

  /** Names a node that has stopped answering the sender. */
  static final byte SUSPICION = -4;

  /**
   * A direct call or its response. As a dialer's first frame, the hello of a connection for them.
   */
  static final byte CALL = -5;

  /** Lists the nodes of the sender's site that it reaches. */
  static final byte SITE_REPORT = -6;

  /** The sender's whole member record, after a hello that has another one. */
  static final byte MEMBERSHIP = -7;

  /** The entries of the member record that have changed since the sender's previous frame. */
  static final byte MEMBERSHIP_CHANGES = -8;

  int getWireBytes() {
    return HEADER_BYTES + payload.length();
  }
}
