package dev.muro.pgwire.session;

import dev.muro.common.SqlState;
import dev.muro.pgwire.protocol.MessageWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Writes a session's notices, and remembers the timestamp of its last stale read. */
final class ClientNotifier {

  private static final String STALE_READ_PREFIX = "stale read as of ";

  private final MessageWriter writer;
  private final TransactionController transactions;

  /** Empty unless the last statement that the engine ran read stale data. */
  private String readTimestamp = "";

  ClientNotifier(MessageWriter writer, TransactionController transactions) {
    this.writer = writer;
    this.transactions = transactions;
  }

  /** Writes a notice, unless {@code client_min_messages} suppresses it. */
  void writeNotice(String severity, String sqlStateCode, String message) {
    if (transactions.getState().settings().admitsSeverity(severity)) {
      writer.writeNotice(severity, sqlStateCode, message);
    }
  }

  /** No setting suppresses this notice, because a stale result must always be marked. */
  void writeStaleReadNotice(Instant timestamp, String ageDetail) {
    readTimestamp = timestamp.truncatedTo(ChronoUnit.MICROS).toString();
    writer.writeNotice(
        "NOTICE", SqlState.STALE_READ.getCode(), STALE_READ_PREFIX + readTimestamp, ageDetail);
  }

  /** Marks further rows of a result with {@code timestamp}, which is empty if they are fresh. */
  void repeatStaleReadNotice(String timestamp) {
    readTimestamp = timestamp;
    if (!timestamp.isEmpty()) {
      writer.writeNotice(
          "NOTICE",
          SqlState.STALE_READ.getCode(),
          STALE_READ_PREFIX + timestamp,
          "Its age was proven when the cursor was opened.");
    }
  }

  void clearReadTimestamp() {
    readTimestamp = "";
  }

  String getReadTimestamp() {
    return readTimestamp;
  }
}
