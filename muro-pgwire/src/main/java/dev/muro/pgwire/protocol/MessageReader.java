package dev.muro.pgwire.protocol;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a client's byte stream into messages. The buffer grows with the bytes that arrive, not
 * with the length that a header declares. A framing error is fatal, as in PostgreSQL.
 */
public final class MessageReader {
  /** The largest message, which is also the largest transaction that the engine accepts. */
  public static final int MAX_MESSAGE_BYTES = 32 * 1024 * 1024;

  private static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;
  private static final int INITIAL_BUFFER_BYTES = 4096;
  private static final int MAX_RETAINED_BUFFER_BYTES = 128 * 1024;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final ClientConnection connection;
  private final SessionMemory memory;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];

  /** The unconsumed bytes are those in [position, limit). */
  private int position;

  private int limit;
  private long consumedBytes;

  /** Whether the memory of the next message is reserved. */
  private boolean isReserved;

  /** The next message, if its bytes were discarded for lack of memory. */
  private FrontendMessage.@Nullable Invalid refusedMessage;

  public MessageReader(ClientConnection connection, SessionMemory memory) {
    this.connection = connection;
    this.memory = memory;
  }

  public SessionMemory getMemory() {
    return memory;
  }

  /** Reads a message without a type byte: StartupMessage, SSLRequest or CancelRequest. */
  public MessageBody readStartupMessage() {
    fillBuffer(Integer.BYTES, ClientConnection.NO_TIMEOUT);
    int length = peekInt(0);
    if (length < 2 * Integer.BYTES || length > MAX_STARTUP_MESSAGE_BYTES) {
      throw createProtocolViolation("invalid length of startup packet: " + length);
    }
    fillBuffer(length, ClientConnection.NO_TIMEOUT);
    return consumeBody(Integer.BYTES, length - Integer.BYTES);
  }

  /** Reads a SASL response. */
  public MessageBody readAuthenticationMessage() {
    fillBuffer(HEADER_BYTES, ClientConnection.NO_TIMEOUT);
    int bodyLength = checkHeader("p", MAX_STARTUP_MESSAGE_BYTES);
    fillBuffer(HEADER_BYTES + bodyLength, ClientConnection.NO_TIMEOUT);
    return consumeBody(HEADER_BYTES, bodyLength);
  }

  /** Returns whether a whole message is buffered before any read waits {@code timeoutMillis}. */
  public boolean awaitMessage(int timeoutMillis) {
    if (refusedMessage != null) {
      return true;
    }
    if (!fillBuffer(HEADER_BYTES, timeoutMillis)) {
      return false;
    }
    int bodyLength = checkHeader(MessageDecoder.MESSAGE_TYPES, MAX_MESSAGE_BYTES);
    if (!isReserved) {
      reserveOrDiscard(bodyLength);
    }
    return refusedMessage != null || fillBuffer(HEADER_BYTES + bodyLength, timeoutMillis);
  }

  /** Reads the next message, waiting for it if necessary. */
  public FrontendMessage readMessage() {
    awaitMessage(ClientConnection.NO_TIMEOUT);
    FrontendMessage message = refusedMessage;
    refusedMessage = null;
    isReserved = false;
    if (message == null) {
      char type = (char) buffer[position];
      int bodyLength = peekInt(1) - Integer.BYTES;
      message = MessageDecoder.decode(type, consumeBody(HEADER_BYTES, bodyLength));
      memory.recordMessage(message, bodyLength);
    }
    return message;
  }

  /** As {@link ClientConnection#serveInput}, for a handler that reads from this reader. */
  public void serveMessages(Runnable handler) {
    memory.runAsOwner(() -> drainBuffer(handler));
    Runnable inputHandler =
        () -> {
          handler.run();
          drainBuffer(handler);
        };
    connection.serveInput(() -> memory.runAsOwner(inputHandler));
  }

  private void drainBuffer(Runnable handler) {
    while (hasBufferedBytes() || refusedMessage != null) {
      handler.run();
    }
    // An idle session reads nothing, so its next read cannot release a large buffer in time.
    reserveSpace(HEADER_BYTES);
  }

  public boolean hasBufferedBytes() {
    return position < limit;
  }

  /** Returns whether a whole message can be read without waiting. */
  public boolean hasBufferedMessage() {
    return limit - position >= HEADER_BYTES && limit - position > peekInt(1);
  }

  /** Returns whether the message that {@link #awaitMessage} buffered belongs to COPY's input. */
  public boolean isCopyMessageNext() {
    int type = refusedMessage == null ? buffer[position] : refusedMessage.type();
    return type == 'd' || type == 'c' || type == 'f';
  }

  /** See {@link ClientConnection#pollDisconnect}. */
  public boolean pollDisconnect() {
    return connection.pollDisconnect();
  }

  /** See {@link ClientConnection#takeRefusal}. */
  public boolean takeRefusal() {
    return connection.takeRefusal();
  }

  /** See {@link ClientConnection#setHoldsLocks}. */
  public void setHoldsLocks(boolean holdsLocks) {
    connection.setHoldsLocks(holdsLocks);
  }

  /** Returns the total size of all messages read so far. */
  public long getConsumedBytes() {
    return consumedBytes;
  }

  private void reserveOrDiscard(int bodyLength) {
    char type = (char) buffer[position];
    try {
      memory.reserveMessage(type, bodyLength);
      isReserved = true;
    } catch (MuroException refusal) {
      refusedMessage = new FrontendMessage.Invalid(refusal, type);
      for (int remainingBytes = HEADER_BYTES + bodyLength; remainingBytes > 0; ) {
        fillBuffer(1, ClientConnection.NO_TIMEOUT);
        int skippedBytes = Math.min(remainingBytes, limit - position);
        position += skippedBytes;
        remainingBytes -= skippedBytes;
      }
    }
  }

  /** Validates the buffered header and returns the length of the body. */
  private int checkHeader(String permittedTypes, int maxLength) {
    int type = buffer[position] & 0xff;
    if (permittedTypes.indexOf(type) < 0) {
      throw createProtocolViolation("invalid frontend message type " + type);
    }
    int length = peekInt(1);
    if (length < Integer.BYTES) {
      throw createProtocolViolation("invalid message length " + length);
    }
    if (length > maxLength) {
      throw new ConnectionClosedException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message length " + length + " exceeds the limit of " + maxLength + " bytes");
    }
    return length - Integer.BYTES;
  }

  private int peekInt(int offset) {
    return (int) MessageBuffer.INT.get(buffer, position + offset);
  }

  private MessageBody consumeBody(int headerLength, int bodyLength) {
    MessageBody body = new MessageBody(buffer, position + headerLength, bodyLength);
    position += headerLength + bodyLength;
    consumedBytes += headerLength + bodyLength;
    return body;
  }

  /** Reads until {@code requiredBytes} are buffered, or returns false on a timeout. */
  private boolean fillBuffer(int requiredBytes, int timeoutMillis) {
    while (limit - position < requiredBytes) {
      reserveSpace(requiredBytes);
      int count = connection.read(buffer, limit, buffer.length - limit, timeoutMillis);
      if (count == 0) {
        return false;
      }
      limit += count;
    }
    return true;
  }

  private void reserveSpace(int requiredBytes) {
    int bufferedBytes = limit - position;
    if (bufferedBytes == 0 && buffer.length > MAX_RETAINED_BUFFER_BYTES) {
      buffer = new byte[INITIAL_BUFFER_BYTES];
    } else if (bufferedBytes == buffer.length) {
      buffer =
          Arrays.copyOf(buffer, Math.min(2 * buffer.length, requiredBytes + INITIAL_BUFFER_BYTES));
    } else if (position > 0) {
      System.arraycopy(buffer, position, buffer, 0, bufferedBytes);
    }
    position = 0;
    limit = bufferedBytes;
  }

  private static ConnectionClosedException createProtocolViolation(String message) {
    return new ConnectionClosedException(SqlState.PROTOCOL_VIOLATION, message);
  }
}
